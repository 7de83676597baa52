package recovery

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

// retryRequests holds the blocks of one range to ask for again, by peer and mode.
type retryRequests [coin.MaxServers][wire.CompareFull + 1][]wire.BlockSketch

func (r *retryRequests) requestDigest(b *blockComparison, peers quorum.Set) {
	for peer := range peers.Members() {
		r[peer][wire.CompareDigest] = append(r[peer][wire.CompareDigest], wire.BlockSketch{Block: uint32(b.block)})
	}
}

// requestDetail asks each of peers in the mode after that of its report, if there is one.
func (r *retryRequests) requestDetail(b *blockComparison, peers quorum.Set) {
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

func (r *retryRequests) send(s *step.Step, exchange wire.Exchange) {
	for peer := range r {
		for mode, blocks := range r[peer] {
			if len(blocks) > 0 {
				s.SendTo(coin.ServerIndex(peer), &wire.Compare{Exchange: exchange, Mode: wire.CompareMode(mode), Blocks: blocks}, step.SendBulk)
			}
		}
	}
}
