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

// findOverloaded returns the peers of serving that would slow catch-up down to their own rate. More than a recovery quorum remains.
func (b *backlogs) findOverloaded(size quorum.Size, serving quorum.Set) quorum.Set {
	return serving &^ b.selectShortest(serving, (size.Quorum()+size.FastQuorum()+1)/2, maxBacklogExcess)
}
