package recovery

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// maxBacklogExcess is how many more unanswered requests a peer may have than two thirds of the fleet.
const maxBacklogExcess = 8

// backlogs holds the number of comparison requests that each peer has not answered.
type backlogs [coin.MaxServers]int

// selectShortest returns those of peers whose backlog exceeds that of the first count of them by at most excess.
func (b *backlogs) selectShortest(peers quorum.Set, count, excess int) quorum.Set {
	return selectLowest((*[coin.MaxServers]int)(b), peers, count, excess)
}

// getMinFastPeerCount returns how many serving peers a catch-up keeps when it skips slower ones.
// That is more than a recovery quorum.
func getMinFastPeerCount(size quorum.Size) int { return (size.Quorum() + size.FastQuorum() + 1) / 2 }

// findOverloaded returns the peers of serving that would slow catch-up down to their own rate.
func (b *backlogs) findOverloaded(size quorum.Size, serving quorum.Set) quorum.Set {
	return serving &^ b.selectShortest(serving, getMinFastPeerCount(size), maxBacklogExcess)
}

// findSlowDisks returns the peers that announce slow syncs, for which each of their replies waits.
// It returns 0 unless enough other peers of vouchers serve.
func (c *CatchUp) findSlowDisks(vouchers quorum.Set) (slow quorum.Set) {
	for peer := range c.members.Others.Members() {
		if c.router.GetSyncDelay(peer) > 0 {
			slow = slow.With(peer)
		}
	}
	if (vouchers & c.members.GetServingPeers() &^ slow).Len() < getMinFastPeerCount(c.members.Size) {
		return 0
	}
	return slow
}
