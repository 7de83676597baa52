package recovery

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

// compareRequests holds the blocks of one range to ask for, by peer and mode.
type compareRequests [coin.MaxServers][wire.CompareFull + 1][]wire.BlockSketch

// requestListAndDigests asks source for its differences, and the other peers for their digests.
func (r *compareRequests) requestListAndDigests(b *blockComparison, source coin.ServerIndex, peers quorum.Set) {
	r[source][wire.CompareSketch] = append(r[source][wire.CompareSketch], b.buildSketch())
	for peer := range peers.Without(source).Members() {
		r[peer][wire.CompareDigest] = append(r[peer][wire.CompareDigest], wire.BlockSketch{Block: uint32(b.block)})
	}
}

// requestDetail asks each of peers in the mode after that of its report, if there is one.
func (r *compareRequests) requestDetail(b *blockComparison, peers quorum.Set) {
	if peers == 0 {
		return
	}
	sketch := b.buildSketch()
	for peer := range peers.Members() {
		if mode := b.modes[peer] + 1; mode <= wire.CompareFull {
			r[peer][mode] = append(r[peer][mode], sketch)
		}
	}
}

// send reports whether there was a request.
func (r *compareRequests) send(s *step.Step, comparison *rangeComparison, unanswered *backlogs) (hasAsked bool) {
	for peer := range coin.ServerIndex(len(r)) {
		key := comparison.key
		//safeguard:false one-peer-list-checked-under-key-that-it-lacks
		if peer == comparison.source {
			key = nil
		}
		for mode, blocks := range r[peer] {
			if len(blocks) > 0 {
				request := &wire.Compare{Exchange: comparison.exchange, Mode: wire.CompareMode(mode), Key: key, Blocks: blocks}
				s.SendTo(peer, request, step.SendBulk)
				comparison.openRequests.add(peer, request, s.Now)
				unanswered[peer]++
				comparison.unanswered, hasAsked = comparison.unanswered.With(peer), true
			}
		}
	}
	return hasAsked
}
