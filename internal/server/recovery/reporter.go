package recovery

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// Reporter tells peers about the own coins.
type Reporter struct {
	members *membership.Table
	store   *store.Store
	runner  step.Runner
	catchUp *CatchUp
}

// NewReporter returns a Reporter that hides the discarded state which catchUp has not yet replaced.
func NewReporter(catchUp *CatchUp) *Reporter {
	return &Reporter{members: catchUp.members, store: catchUp.store, runner: catchUp.runner, catchUp: catchUp}
}

// GetReport returns what peers may learn about coin id: nothing that was
// discarded, and nothing unfenced before the server serves.
func (r *Reporter) GetReport(id coin.ID) quorum.Report {
	var report quorum.Report
	if !r.catchUp.isDiscarded(int(id / store.BlockSize)) {
		report = r.store.Get(id).Report
	}
	report.Fenced = report.Fenced || !r.members.IsServing()
	return report
}

// compareAnswer is the reply to one wire.Compare while it is built.
type compareAnswer struct {
	request *wire.Compare
	reply   *wire.CompareReply
	process uint64
	cache   *digestCache

	// index is the block of request that is being reported.
	index int
	// records is its copy at revision, or nil once every block is reported.
	records  *store.Records
	revision uint64
	isCached bool
}

// AnswerCompare reports blocks to a recovering peer. The caller does not hold the writer lock.
// Each block is copied under the lock and hashed outside, so that payments run in between.
func (r *Reporter) AnswerCompare(from coin.ServerIndex, request *wire.Compare) {
	a := &compareAnswer{request: request}
	r.runner.RunLocked(func() { r.beginAnswer(a) })
	if a.reply == nil {
		return
	}
	finishBlock := func() {
		a.cache.digests[request.Blocks[a.index].Block] = cachedDigest{a.revision, a.reply.Blocks[a.index].Digest}
		a.index++
		r.copyNextBlock(a)
	}
	for a.records != nil {
		a.hashBlock()
		r.runner.RunLocked(finishBlock)
	}
	r.runner.RunStep(func(s *step.Step) {
		// Otherwise the reply's header does not describe every block; the peer asks again.
		if r.members.GetProcess() == a.process && r.members.GetEpoch() == a.reply.Epoch {
			s.SendTo(from, a.reply, step.SendAfterSync)
		}
	})
}

// beginAnswer sets a.reply, unless the server has no incarnation.
func (r *Reporter) beginAnswer(a *compareAnswer) {
	if r.members.GetPhase() == membership.PhaseIncarnation {
		return
	}
	a.reply = &wire.CompareReply{
		Exchange: r.members.AnswerExchange(a.request.Exchange), Mode: a.request.Mode, Serving: r.members.IsServing(),
		Blocks: make([]wire.BlockReport, len(a.request.Blocks)),
	}
	a.process, a.cache = r.members.GetProcess(), r.catchUp.getDigestCache()
	r.copyNextBlock(a)
}

// copyNextBlock reports blocks from a.index on, and stops at the first for which a cached digest does not suffice.
func (r *Reporter) copyNextBlock(a *compareAnswer) {
	for ; a.index < len(a.request.Blocks); a.index++ {
		report, block := &a.reply.Blocks[a.index], int(a.request.Blocks[a.index].Block)
		var view store.Records
		a.revision = 0 // As in the store, 0 means that every record is zero.
		if !r.catchUp.isDiscarded(block) {
			view, a.revision = r.store.ViewBlock(block), r.store.GetBlockRevision(block)
			for _, id := range r.store.AppendActive(block, nil) {
				report.Active = append(report.Active, wire.BlockEntry{Offset: uint16(id % store.BlockSize), Report: r.GetReport(id)})
			}
		}
		cached, isCached := a.cache.digests[uint32(block)]
		a.isCached = isCached && cached.revision == a.revision
		report.Block, report.Digest = uint32(block), cached.digest
		if !a.isCached || a.request.Mode != wire.CompareDigest {
			a.records = copyRecords(&view)
			return
		}
	}
}

// hashBlock completes the report of a.records, and releases them. It needs no lock.
func (a *compareAnswer) hashBlock() {
	report := &a.reply.Blocks[a.index]
	if !a.isCached {
		report.Digest = a.cache.hasher.computeDigest(a.records)
	}
	if a.request.Mode != wire.CompareDigest {
		report.Idle = listIdleRecords(a.records, a.request.Mode, a.request.Blocks[a.index].Sketch, report.Active)
	}
	recordsPool.Put(a.records)
	a.records = nil
}
