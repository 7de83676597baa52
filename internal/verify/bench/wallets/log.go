package wallets

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wal"
	"example.com/lodestone/internal/walletstore"
)

// maxHintBytes is how many bytes of hints wait for a sync before they cause one.
const maxHintBytes = 1 << 20

// entryLog stands in for the disks of independent wallets, with one group-committed log. A record is a
// wallet's client ID and the entries of one client.Driver.Append.
type entryLog struct {
	shard *shard
	path  string
	wake  chan struct{}

	// fileMutex is held while the file is written or read.
	fileMutex sync.Mutex
	file      *wal.Log

	mutex   sync.Mutex
	pending batch
	// Records are numbered from 0 in the order of the file.
	appendedCount, syncedCount int
	// dropped holds, per client ID, the ranges of record numbers that a crash made void.
	dropped map[uint32][][2]int
}

type batch struct {
	data       []byte
	recordEnds []int
	callbacks  []syncCallback
}

type syncCallback struct {
	wallet *wallet
	done   func(error)
}

func createEntryLog(s *shard, path string) (*entryLog, error) {
	file, err := wal.Create(vfs.OS, path)
	if err != nil {
		return nil, err
	}
	l := &entryLog{shard: s, path: path, file: file, wake: make(chan struct{}, 1), dropped: map[uint32][][2]int{}}
	go l.commitBatches()
	return l, nil
}

func (l *entryLog) remove() { _ = os.Remove(l.path) }

// append is client.Driver.Append for w.
func (l *entryLog) append(w *wallet, entries []client.Entry, done func(error)) {
	l.mutex.Lock()
	b := &l.pending
	b.data = appendEntries(binary.LittleEndian.AppendUint32(b.data, w.clientID), entries)
	b.recordEnds = append(b.recordEnds, len(b.data))
	l.appendedCount++
	if done != nil {
		b.callbacks = append(b.callbacks, syncCallback{w, done})
	}
	needsSync := done != nil || len(b.data) > maxHintBytes
	l.mutex.Unlock()
	if needsSync {
		select {
		case l.wake <- struct{}{}:
		default:
		}
	}
}

func (l *entryLog) commitBatches() {
	var b batch
	var records [][]byte
	for range l.wake {
		l.mutex.Lock()
		b, l.pending = l.pending, batch{b.data[:0], b.recordEnds[:0], b.callbacks[:0]}
		l.mutex.Unlock()
		records = records[:0]
		start := 0
		for _, end := range b.recordEnds {
			records, start = append(records, b.data[start:end]), end
		}
		l.fileMutex.Lock()
		err := l.file.Append(records...)
		l.fileMutex.Unlock()
		if err != nil {
			l.shard.fail(err)
			return
		}
		l.mutex.Lock()
		l.syncedCount += len(records)
		l.mutex.Unlock()
		for _, callback := range b.callbacks {
			callback.wallet.submit(func() { callback.done(nil) })
		}
		clear(b.callbacks)
	}
}

// dropUnsynced voids the entries of a closed wallet that are not synced yet.
func (l *entryLog) dropUnsynced(clientID uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dropped[clientID] = append(l.dropped[clientID], [2]int{l.syncedCount, l.appendedCount})
}

// readEntries returns all entries of closed wallets, by client ID. It must not run during dropUnsynced.
func (l *entryLog) readEntries(wallets []*wallet) (map[uint32][]client.Entry, error) {
	entries := make(map[uint32][]client.Entry, len(wallets))
	for _, w := range wallets {
		entries[w.clientID] = slices.Collect(w.getEntries(nil))
	}
	l.fileMutex.Lock()
	size := l.file.Size()
	l.fileMutex.Unlock()
	number := -1
	err := wal.Read(prefixFS{vfs.OS, size}, l.path, func(record []byte) (err error) {
		number++
		clientID := binary.LittleEndian.Uint32(record)
		replayed, isRequested := entries[clientID]
		if !isRequested || slices.ContainsFunc(l.dropped[clientID], func(r [2]int) bool { return number >= r[0] && number < r[1] }) {
			return nil
		}
		entries[clientID], err = parseEntries(replayed, record[4:])
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("reopen crashed wallets: %w", err)
	}
	return entries, nil
}

func appendEntries(data []byte, entries []client.Entry) []byte {
	for index := range entries {
		data = walletstore.AppendEntry(data, &entries[index])
	}
	return data
}

// parseEntries appends the entries in data to entries.
func parseEntries(entries []client.Entry, data []byte) (_ []client.Entry, err error) {
	for len(data) > 0 && err == nil {
		var entry client.Entry
		entry, data, err = walletstore.ParseEntry(data)
		entries = append(entries, entry)
	}
	return entries, err
}

// prefixFS shows the first size bytes of a file, so that a log can be read while it grows.
type prefixFS struct {
	vfs.FS
	size int64
}

type prefixFile struct {
	vfs.File
	size int64
}

func (f prefixFS) Open(path string) (vfs.File, error) {
	file, err := f.FS.Open(path)
	return prefixFile{file, f.size}, err
}

func (f prefixFile) Size() (int64, error) { return f.size, nil }
