package recovery

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// blockComparison learns the exact reports of a recovery quorum on one block while
// transferring little. One peer, the source, lists its differences from the own
// records, which gives the baseline; the other peers list theirs from the baseline.
// A report is verified when the records that it describes have its digest.
// Otherwise its peer is asked again in a more detailed mode.
type blockComparison struct {
	block int
	// own is a view of the store, which changes this block only when its comparison finishes.
	// Discarded records serve here too: only peers' digests make them count.
	own store.Records
	// lateList holds records that the source is assumed to have unless it lists others. It predates the attempt's key.
	lateList []wire.BlockRecord
	// baseline is nil until the source is verified, and again once isFinished.
	baseline *store.Records
	reports  [coin.MaxServers]*wire.BlockReport
	modes    [coin.MaxServers]wire.CompareMode
	// serving holds the peers that were serving when they sent their report.
	unverified, verified, serving quorum.Set
	// awaited holds the peers that must be verified, because they may hold a newer record.
	awaited quorum.Set
	// variants holds the contents of the block that the source has listed, the baseline first.
	variants []blockVariant
	// peerVariants holds the contents that other peers have listed. Those know the
	// key, so such a digest stands for its differences only in a report that lists them too.
	peerVariants []blockVariant
	// relisting holds the source while the unverified reports wait for its second list, which then is secondList.
	relisting              quorum.Set
	secondList             *wire.BlockReport
	hasRetried, isFinished bool
}

// blockVariant is the records of every peer that reports digest.
type blockVariant struct {
	digest blockDigest
	// differences holds, ascending, the records that are not the baseline's.
	differences []wire.BlockRecord
}

func (b *blockComparison) addReport(from coin.ServerIndex, reply *wire.CompareReply, report *wire.BlockReport) {
	if b.relisting.Has(from) {
		b.relisting, b.secondList = 0, report
	}
	if b.isFinished || b.verified.Has(from) {
		return
	}
	b.reports[from], b.modes[from] = report, reply.Mode
	b.unverified, b.serving = b.unverified.With(from), b.serving.Without(from)
	if reply.Serving {
		b.serving = b.serving.With(from)
	}
}

// verifyReports checks the reports that can be checked, and adds the requests for the other ones to retries.
func (b *blockComparison) verifyReports(r *rangeComparison, retries *compareRequests) {
	if b.unverified.Has(r.source) && !b.verifySource(r) {
		retries.requestDetail(b, quorum.Set(0).With(r.source))
		r.hasFalseSource = r.hasFalseSource || b.modes[r.source] == wire.CompareFull
	}
	if b.baseline == nil {
		return
	}
	if b.secondList != nil {
		b.variants = append(b.variants, blockVariant{b.computeDigest(r.hasher, b.secondList), listDifferences(b.baseline, b.secondList)})
		b.secondList = nil
	}
	for peer := range b.unverified.Members() {
		b.verifyPeer(r.hasher, peer)
	}
	mismatched := b.unverified &^ b.verified
	if b.unverified = 0; r.rule.IsReached(b.verified, b.serving) {
		mismatched &= b.awaited
	}
	if mismatched.Len() < 2 || b.hasRetried {
		retries.requestDetail(b, mismatched)
		return
	}
	// The usual cause is a transfer between the reports that no peer has listed. One more list explains it.
	b.relisting, b.hasRetried = quorum.Set(0).With(r.source), true
	retries.requestListAndDigests(b, r.source, mismatched)
}

// verifySource sets the baseline, and reports whether it did. The source's own digest reveals a difference
// that the sketch hides; it is not needed if all other reports, a recovery quorum, are idle and confirm the list.
func (b *blockComparison) verifySource(r *rangeComparison) bool {
	b.unverified = b.unverified.Without(r.source)
	patched := applyReport(&b.own, b.reports[r.source])
	digest, isConfirmed := r.hasher.computeDigest(patched), r.rule.IsReached(b.unverified, b.serving)
	for peer := range b.unverified.Members() {
		isConfirmed = isConfirmed && b.reports[peer].Digest == digest && len(b.reports[peer].Active) == 0
	}
	if listed := b.reports[r.source].Digest; !isConfirmed && listed != digest && listed != epochHasher(r.exchange.Epoch).computeDigest(patched) {
		recordsPool.Put(patched)
		return false
	}
	b.baseline, b.verified, b.variants = patched, b.verified.With(r.source), []blockVariant{{digest: digest}}
	return true
}

func (b *blockComparison) verifyPeer(hasher blockHasher, peer coin.ServerIndex) {
	report := b.reports[peer]
	switch index := slices.IndexFunc(b.variants, func(v blockVariant) bool { return v.digest == report.Digest }); {
	case index >= 0:
		report.Idle, b.verified = b.variants[index].differences, b.verified.With(peer)
	case b.verifyList(hasher, report):
		b.verified = b.verified.With(peer)
	case report.Digest == hasher.computeDigest(&store.Records{}):
		b.awaited = b.awaited.Without(peer) // It holds no record, so it holds no newer one.
	}
}

// verifyList reports whether report lists differences from the baseline that give its digest.
func (b *blockComparison) verifyList(hasher blockHasher, report *wire.BlockReport) bool {
	listed := blockVariant{report.Digest, listDifferences(b.baseline, report)}
	if slices.ContainsFunc(b.peerVariants, func(known blockVariant) bool {
		return known.digest == listed.digest && slices.Equal(known.differences, listed.differences)
	}) {
		return true
	}
	if len(listed.differences) == 0 || b.computeDigest(hasher, report) != report.Digest {
		return false
	}
	b.peerVariants = append(b.peerVariants, listed)
	return true
}

// computeDigest returns the digest of the baseline with the records that report lists.
func (b *blockComparison) computeDigest(hasher blockHasher, report *wire.BlockReport) blockDigest {
	patched := applyReport(b.baseline, report)
	defer recordsPool.Put(patched)
	return hasher.computeDigest(patched)
}

// buildSketch returns the request that makes a peer list its differences from the baseline, or
// from the own records and the late list while there is none.
func (b *blockComparison) buildSketch() wire.BlockSketch {
	base := b.baseline
	switch {
	case base != nil:
	case b.lateList != nil:
		base = applyReport(&b.own, &wire.BlockReport{Idle: b.lateList})
		defer recordsPool.Put(base)
	default:
		base = &b.own
	}
	return wire.BlockSketch{Block: uint32(b.block), Sketch: buildSketch(base.Generations)}
}

// classifyCoins appends to newer the ascending offsets at which the source has a newer
// idle record than this server. It adds to irregular each offset at which verified peers
// disagree or are not idle, or the source has another record that is not newer. A peer's
// older record is no disagreement if enough peers to adopt the baseline list none.
func (b *blockComparison) classifyCoins(size quorum.Size, source coin.ServerIndex, newer []uint16, irregular *offsetSet) []uint16 {
	isOlder := func(listed wire.BlockRecord) bool {
		return listed.Record.Generation < b.baseline.GetRecord(listed.Offset).Generation
	}
	currentCount := 1
	for peer := range b.verified.Without(source).Members() {
		if !slices.ContainsFunc(b.reports[peer].Idle, isOlder) {
			currentCount++
		}
	}
	for peer := range b.verified.Members() {
		report := b.reports[peer]
		for index := range report.Active {
			irregular.add(report.Active[index].Offset)
		}
		for index := range report.Idle {
			switch listed := &report.Idle[index]; {
			case peer != source:
				if listed.Record != b.baseline.GetRecord(listed.Offset) && (currentCount < size.Thresholds().AdoptionCount || !isOlder(*listed)) {
					irregular.add(listed.Offset)
				}
			case int(listed.Offset) < len(b.own.Generations) && listed.Record.Generation <= b.own.Generations[listed.Offset]:
				if listed.Record != b.own.GetRecord(listed.Offset) {
					irregular.add(listed.Offset)
				}
			case listed.Record.Generation > 0:
				newer = append(newer, listed.Offset)
			}
		}
	}
	return newer
}

// takeReports appends each verified peer's report on offset to reports. Calls must ascend by offset.
func (b *blockComparison) takeReports(reports []quorum.Report, offset uint16) []quorum.Report {
	baseline := quorum.Report{Record: b.baseline.GetRecord(offset)}
	for peer := range b.verified.Members() {
		listed, report := b.reports[peer], baseline
		listed.Idle = skipUntil(listed.Idle, func(e wire.BlockRecord) bool { return e.Offset >= offset })
		listed.Active = skipUntil(listed.Active, func(e wire.BlockEntry) bool { return e.Offset >= offset })
		if len(listed.Active) > 0 && listed.Active[0].Offset == offset {
			report = listed.Active[0].Report
		} else if len(listed.Idle) > 0 && listed.Idle[0].Offset == offset {
			report.Record = listed.Idle[0].Record
		}
		if !b.serving.Has(peer) {
			report.Fence()
		}
		reports = append(reports, report)
	}
	return reports
}

// skipUntil returns values from the first element that satisfies predicate.
func skipUntil[T any](values []T, predicate func(T) bool) []T {
	if index := slices.IndexFunc(values, predicate); index >= 0 {
		return values[index:]
	}
	return nil
}
