package recovery

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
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
	// baseline is nil until the source is verified, and again once isFinished.
	baseline *store.Records
	reports  [coin.MaxServers]*wire.BlockReport
	modes    [coin.MaxServers]wire.CompareMode
	// serving holds the peers that were serving when they sent their report.
	unverified, verified, serving quorum.Set
	// awaited holds the peers that must be verified, because they may hold a newer record.
	awaited quorum.Set
	// variants holds the verified contents of the block, the baseline first.
	variants []blockVariant
	// representative holds the peer, if any, whose differences the unverified reports wait for.
	representative         quorum.Set
	hasRetried, isFinished bool
}

// blockVariant is the records of every peer that reports digest.
type blockVariant struct {
	digest blockDigest
	// differences holds, ascending, the records that are not the baseline's.
	differences []wire.BlockRecord
}

func (b *blockComparison) addReport(from coin.ServerIndex, reply *wire.CompareReply, report *wire.BlockReport) {
	if b.isFinished || b.verified.Has(from) {
		return
	}
	b.reports[from], b.modes[from] = report, reply.Mode
	b.representative = b.representative.Without(from)
	b.unverified, b.serving = b.unverified.With(from), b.serving.Without(from)
	if reply.Serving {
		b.serving = b.serving.With(from)
	}
}

// verifyReports checks the reports that can be checked, and adds the requests for the other ones to retries.
func (b *blockComparison) verifyReports(rule replica.RecoveryQuorum, hasher blockHasher, source coin.ServerIndex, retries *retryRequests) {
	if b.unverified.Has(source) {
		b.unverified = b.unverified.Without(source)
		patched := applyReport(&b.own, b.reports[source])
		if hasher.computeDigest(patched) != b.reports[source].Digest {
			recordsPool.Put(patched)
			retries.requestDetail(b, quorum.Set(0).With(source))
			return
		}
		b.baseline, b.verified, b.variants = patched, b.verified.With(source), []blockVariant{{digest: b.reports[source].Digest}}
	}
	if b.baseline == nil || b.representative != 0 {
		return
	}
	// A later report may describe the variant of an earlier one.
	for peer := range b.unverified.Members() {
		b.learnVariant(hasher, b.reports[peer])
	}
	for peer := range b.unverified.Members() {
		if report, variant := b.reports[peer], b.findVariant(b.reports[peer].Digest); variant != nil {
			report.Idle, b.verified = variant.differences, b.verified.With(peer)
		} else if report.Digest == hasher.computeDigest(&store.Records{}) {
			b.awaited = b.awaited.Without(peer) // It holds no record, so it holds no newer one.
		}
	}
	mismatched := b.unverified &^ b.verified
	if b.unverified = 0; rule.IsReached(b.verified, b.serving) {
		mismatched &= b.awaited
	}
	b.retryPeers(mismatched, retries)
}

// retryPeers asks mismatched again. The usual cause is one transfer between the
// reports, so at first only one peer lists its differences, and the others repeat their digests.
func (b *blockComparison) retryPeers(mismatched quorum.Set, retries *retryRequests) {
	if candidates := mismatched & b.awaited; candidates != 0 && !b.hasRetried {
		b.representative, b.hasRetried = candidates.Select(1, b.block), true
		retries.requestDigest(b, mismatched&^b.representative)
		mismatched = b.representative
	}
	retries.requestDetail(b, mismatched)
}

func (b *blockComparison) findVariant(digest blockDigest) *blockVariant {
	if index := slices.IndexFunc(b.variants, func(v blockVariant) bool { return v.digest == digest }); index >= 0 {
		return &b.variants[index]
	}
	return nil
}

// learnVariant adds the variant of report, if that is new and report lists all its differences from the baseline.
func (b *blockComparison) learnVariant(hasher blockHasher, report *wire.BlockReport) {
	if b.findVariant(report.Digest) != nil {
		return
	}
	differences := listDifferences(b.baseline, report)
	if len(differences) == 0 {
		return
	}
	patched := applyReport(b.baseline, report)
	defer recordsPool.Put(patched)
	if hasher.computeDigest(patched) == report.Digest {
		b.variants = append(b.variants, blockVariant{report.Digest, differences})
	}
}

// buildSketch returns the request that makes a peer list its differences from the baseline, or
// from the own records while there is none.
func (b *blockComparison) buildSketch() wire.BlockSketch {
	base := b.baseline
	if base == nil {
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
				if listed.Record != b.baseline.GetRecord(listed.Offset) && (currentCount < size.AdoptionThreshold() || !isOlder(*listed)) {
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
		report.Fenced = report.Fenced || !b.serving.Has(peer)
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
