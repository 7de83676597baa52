package fracture

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/checker"
)

// maxSkippedPerCoin bounds the coins of offline wallets that one call of ListNextCoins passes, for each that
// it may list.
const maxSkippedPerCoin = 64

// inspectionQueue holds the indexes of the coins that one server may lack. Its mutex is acquired after a stripe's.
type inspectionQueue struct {
	mutex sync.Mutex
	// recent holds the coins that were added since the last list, and rotating the others.
	recent, rotating []uint32
	// fixed holds those for which a fix was sent, oldest first. Its result may wait for the wallet's next poll.
	fixed fifo.Queue[fixedCoin]
}

// fixReadDelay is the least time from a fix to a read of its coin, and between two such reads.
const fixReadDelay = 80 * time.Millisecond

type fixedCoin struct {
	index uint32
	dueAt time.Duration
}

// getUnverifiedServers returns the servers whose rotation should have the coin. Those with a fix are left out,
// so that the rotation reaches at once the few coins that have healed without one.
func (t *Tracker) getUnverifiedServers(state *coinState) checker.ServerSet {
	switch {
	case t.config.HasHiddenWallets:
		return state.missing
	case state.isFractured:
		return state.missing &^ state.fix.Servers
	}
	return 0
}

func (t *Tracker) queueInspections(index int, state *coinState) {
	added := t.getUnverifiedServers(state) &^ state.queuedServers
	if added == 0 {
		return
	}
	state.queuedServers |= added
	t.forEachServer(added, func(s *serverHistory) {
		s.inspections.mutex.Lock()
		defer s.inspections.mutex.Unlock()
		s.inspections.recent = append(s.inspections.recent, uint32(index))
	})
}

// startList moves the newest maxCount recent coins out of q, and returns them and the length of the rotation.
// The other recent ones join the rotation in random order, so that each list is a sample of them.
func (q *inspectionQueue) startList(maxCount int) (newest []uint32, rotatingCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	older := q.recent[:max(len(q.recent)-maxCount, 0)]
	rand.Shuffle(len(older), reflect.Swapper(older))
	newest, q.recent, q.rotating = q.recent[len(older):], nil, append(q.rotating, older...)
	return newest, len(q.rotating)
}

func (q *inspectionQueue) takeRotating(maxCount int) (indexes []uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(maxCount, len(q.rotating))
	indexes, q.rotating = q.rotating[:count:count], q.rotating[count:]
	return indexes
}

func (q *inspectionQueue) addRotating(indexes []uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.rotating = append(q.rotating, indexes...)
}

// addFixed adds the coins at indexes, which are not read before fixReadDelay after now.
func (q *inspectionQueue) addFixed(now time.Duration, indexes ...uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, index := range indexes {
		q.fixed.Push(fixedCoin{index, now + fixReadDelay})
	}
}

func (q *inspectionQueue) takeFixed(maxCount int, now time.Duration) (indexes []uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(indexes) < maxCount && q.fixed.Len() > 0 && q.fixed.At(0).dueAt <= now {
		indexes = append(indexes, q.fixed.Pop().index)
	}
	return indexes
}

// listFixedCoins returns, ascending, up to maxCount coins whose fix server may have installed.
func (t *Tracker) listFixedCoins(server coin.ServerIndex, maxCount int) (ids []coin.ID) {
	queue, now := &t.servers[server].inspections, t.config.Now()
	var retained []uint32
	for indexes := queue.takeFixed(maxCount, now); len(indexes) > 0; indexes = queue.takeFixed(maxCount-len(ids), now) {
		for _, index := range indexes {
			state := t.getCoin(int(index))
			isUnverified := state.missing&state.fix.Servers&(1<<server) != 0
			if isUnverified {
				retained, ids = append(retained, index), append(ids, t.config.Coins.GetCoinID(int(index)))
			}
		}
	}
	queue.addFixed(now, retained...)
	slices.Sort(ids)
	return ids
}

// ListNextCoins returns, ascending, up to maxCount coins of online wallets that may not pass on server, or none
// during its outage. Successive calls go through all of them. Those with a fix come first, then new ones.
func (t *Tracker) ListNextCoins(server coin.ServerIndex, maxCount int) (ids []coin.ID) {
	if t.servers[server].outageCount.Load() > 0 {
		return nil
	}
	queue, bit := &t.servers[server].inspections, checker.ServerSet(1)<<server
	var retained []uint32
	otherCount := max(maxCount/4, 1)
	fixedIDs := t.listFixedCoins(server, maxCount-otherCount)
	if len(fixedIDs) > 0 {
		ids, maxCount = slices.Clone(fixedIDs), len(fixedIDs)+otherCount
	}
	indexes, remainingCount := queue.startList((maxCount - len(ids)) / 2)
	for {
		for _, index := range indexes {
			t.updateCoin(int(index), func(state *coinState) {
				if t.getUnverifiedServers(state)&bit == 0 {
					state.queuedServers &^= bit
					return
				}
				retained = append(retained, index)
				id := t.config.Coins.GetCoinID(int(index))
				if _, isListed := slices.BinarySearch(fixedIDs, id); !isListed && !t.presence[state.owner].isOffline.Load() {
					ids = append(ids, id)
				}
			})
		}
		if len(retained) >= maxSkippedPerCoin*maxCount {
			break
		}
		indexes = queue.takeRotating(min(maxCount-len(ids), remainingCount))
		remainingCount -= len(indexes)
		if len(indexes) == 0 {
			break
		}
	}
	queue.addRotating(retained)
	slices.Sort(ids)
	return slices.Compact(ids)
}

// CountPassing returns how many of ids are known to pass on server.
func (t *Tracker) CountPassing(server coin.ServerIndex, ids []coin.ID) (count int) {
	for _, id := range ids {
		if t.getCoin(t.config.Coins.GetCoinIndex(id)).missing&(1<<server) == 0 {
			count++
		}
	}
	return count
}
