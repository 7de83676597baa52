package servers

import (
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// syncedInstalls is the coins of the fixes that one sync has made durable.
type syncedInstalls struct {
	At       time.Time
	Versions []coin.Version
}

// installLog times a server's installs. It is safe for concurrent use.
type installLog struct {
	mutex    sync.Mutex
	unsynced []coin.Version
	// positions has the log position of each element of unsynced, ascending.
	positions []uint64
	synced    []syncedInstalls
}

// addInstall is server.Observer.Install.
func (l *installLog) addInstall(version coin.Version, position uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unsynced, l.positions = append(l.unsynced, version), append(l.positions, position)
}

// markSynced is server.Observer.Sync.
func (l *installLog) markSynced(durablePosition uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count, _ := slices.BinarySearch(l.positions, durablePosition+1)
	if count > 0 {
		l.synced = append(l.synced, syncedInstalls{time.Now(), slices.Clone(l.unsynced[:count])})
		l.unsynced, l.positions = slices.Delete(l.unsynced, 0, count), slices.Delete(l.positions, 0, count)
	}
}

// takeSynced returns the installs that were synced since its last call.
func (l *installLog) takeSynced() (synced []syncedInstalls) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	synced, l.synced = l.synced, nil
	return synced
}
