package servers

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// packedVersionSize is the size of a coin's ID and generation.
const packedVersionSize = 8

// syncedInstalls is the coins of the fixes that one sync has made durable.
type syncedInstalls struct {
	At time.Time
	// PackedVersions is bytes, because gob's encoding of structs took 2% of a storm's time in the measured server.
	PackedVersions []byte
}

func (s *syncedInstalls) listVersions() []coin.Version {
	versions := make([]coin.Version, 0, len(s.PackedVersions)/packedVersionSize)
	for packed := range slices.Chunk(s.PackedVersions, packedVersionSize) {
		word := binary.LittleEndian.Uint64(packed)
		versions = append(versions, coin.Version{Coin: coin.ID(word), Generation: coin.Generation(word >> 32)})
	}
	return versions
}

// installLog times a server's installs. It is safe for concurrent use.
type installLog struct {
	mutex    sync.Mutex
	unsynced []byte
	// positions has the log position of each packed version of unsynced, ascending.
	positions []uint64
	synced    []syncedInstalls
}

// addInstall is server.Observer.Install.
func (l *installLog) addInstall(version coin.Version, position uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unsynced = binary.LittleEndian.AppendUint64(l.unsynced, uint64(version.Coin)|uint64(version.Generation)<<32)
	l.positions = append(l.positions, position)
}

// markSynced is server.Observer.Sync.
func (l *installLog) markSynced(durablePosition uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count, _ := slices.BinarySearch(l.positions, durablePosition+1)
	if count > 0 {
		size := count * packedVersionSize
		l.synced = append(l.synced, syncedInstalls{time.Now(), slices.Clone(l.unsynced[:size])})
		l.unsynced, l.positions = slices.Delete(l.unsynced, 0, size), slices.Delete(l.positions, 0, count)
	}
}

// takeSynced returns the installs that were synced since its last call.
func (l *installLog) takeSynced() (synced []syncedInstalls) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	synced, l.synced = l.synced, nil
	return synced
}
