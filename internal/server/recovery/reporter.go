package recovery

import (
	"slices"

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
	//safeguard:true discarded-state-not-reported
	if !r.catchUp.isDiscarded(int(id / store.BlockSize)) {
		report = r.store.Get(id).Report
	}
	if !r.members.IsServing() {
		report.Fence()
	}
	return report
}

// AnswerCompare reports blocks to a recovering peer. The caller does not hold the writer lock.
// Each block is hashed under the lock of its segment only, so that payments do not wait.
func (r *Reporter) AnswerCompare(from coin.ServerIndex, request *wire.Compare) {
	var (
		reply       *wire.CompareReply
		process     uint64
		cache       *digestCache
		isDiscarded [wire.MaxComparedBlocks]bool
	)
	r.runner.RunLocked(func() {
		if r.members.GetPhase() == membership.PhaseIncarnation {
			return
		}
		reply = &wire.CompareReply{Exchange: r.members.AnswerExchange(request.Exchange), Mode: request.Mode, Serving: r.members.IsServing()}
		if r.catchUp.migration.IsRunning() {
			reply.IsMigrating, reply.Serving = true, r.catchUp.migration.IsAttesting()
		}
		process, cache = r.members.GetProcess(), r.catchUp.getDigestCache()
		for index, asked := range request.Blocks {
			isDiscarded[index] = r.catchUp.isDiscarded(int(asked.Block))
		}
	})
	if reply == nil {
		return
	}
	getDigest := cache.getDigest
	if request.Key != nil {
		hasher := newKeyedHasher(*request.Key)
		getDigest = func(_ uint32, content *store.BlockContent) blockDigest { return hasher.computeDigest(&content.Records) }
	}
	reply.Blocks = make([]wire.BlockReport, len(request.Blocks))
	for index, asked := range request.Blocks {
		addReport := func(content *store.BlockContent) {
			reply.Blocks[index] = buildReport(request.Mode, asked, content, getDigest(asked.Block, content))
		}
		//safeguard:false discarded-state-not-compared
		if isDiscarded[index] {
			addReport(&store.BlockContent{})
		} else {
			r.store.ReadBlock(int(asked.Block), addReport)
		}
	}
	r.runner.RunStep(func(s *step.Step) {
		// Otherwise the reply's header does not describe every block; the peer asks again.
		if r.members.GetProcess() == process && r.members.GetEpoch() == reply.Epoch &&
			r.catchUp.migration.IsRunning() == reply.IsMigrating {
			s.SendTo(from, reply, step.SendAfterSync)
		}
	})
}

func buildReport(mode wire.CompareMode, asked wire.BlockSketch, content *store.BlockContent, digest blockDigest) wire.BlockReport {
	report := wire.BlockReport{Block: asked.Block, Digest: digest}
	for _, active := range content.Active {
		report.Active = append(report.Active, wire.BlockEntry(active))
	}
	if mode != wire.CompareDigest {
		report.Idle = listIdleRecords(&content.Records, mode, asked.Sketch, report.Active)
		return report
	}
	// The source may have answered before these transfers. Without them, the asker needs another round trip.
	for _, offset := range content.RecentOffsets {
		if !slices.ContainsFunc(report.Active, func(entry wire.BlockEntry) bool { return entry.Offset == offset }) {
			report.Idle = append(report.Idle, wire.BlockRecord{Offset: offset, Record: content.GetRecord(offset)})
		}
	}
	return report
}
