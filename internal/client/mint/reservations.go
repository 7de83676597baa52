package mint

import (
	"sync"

	"example.com/lodestone/internal/protocol/coin"
)

// Reservations keeps the running mints of one process from choosing the same IDs, which would only cost them time.
// Nothing is stored. Its zero value is empty, and it is safe for concurrent use.
type Reservations struct {
	mutex sync.Mutex
	ids   map[coin.ID]struct{}
}

// reserveSpan reserves the IDs of free that are neither reserved nor excluded, and fills ids with them.
func (r *Reservations) reserveSpan(ids []coin.ID, free span, isExcluded func(coin.ID) bool) []coin.ID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ids == nil {
		r.ids = make(map[coin.ID]struct{}, cap(ids))
	}
	for id := coin.ID(free.start); uint64(id) < free.end && len(ids) < cap(ids); id++ {
		if _, isReserved := r.ids[id]; !isReserved && !isExcluded(id) {
			ids, r.ids[id] = append(ids, id), struct{}{}
		}
	}
	return ids
}

func (r *Reservations) countIDs() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.ids)
}

// Release frees ids, a result of [FindIDs].
func (r *Reservations) Release(ids []coin.ID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range ids {
		delete(r.ids, id)
	}
	if len(r.ids) == 0 {
		r.ids = nil
	}
}
