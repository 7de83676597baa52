package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/server/gateway"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wire"
)

const (
	journalName, previousJournalName = "subscriptions", "subscriptions.previous"
	// journalInterval leaves most of wire.MaxJournalLag for the sync.
	journalInterval = 500 * time.Millisecond
	// A file is rotated after journalPeriod, so that the previous one has a record of every subscriber, or at maxJournalSize bytes.
	journalPeriod  = wire.PollInterval + wire.MaxJournalLag
	maxJournalSize = 64 << 20
	// minJournalFreeBytes is left for the store and the witness.
	minJournalFreeBytes = 16 << 20
)

// subscriptionJournal is one directory's copy of the subscription records. It is only a hint, so no error stops the server.
type subscriptionJournal struct {
	fs        vfs.FS
	directory string
	// isDurable means that the copy must survive a power loss.
	isDurable bool
	// rotatedAt is the time of the last rotation, or of the start.
	rotatedAt time.Duration
}

// runSubscriptionJournals restores the subscriptions of earlier processes, then stores renewals until ctx ends. The
// copy in the runtime directory survives a restore or a wipe, and the one in the data directory a reboot.
func (p *process) runSubscriptionJournals(ctx context.Context, node *server.Node) {
	startedAt := readBootClock()
	journals := []*subscriptionJournal{{p.FS, p.RuntimeDirectory, false, startedAt}, {p.FS, p.DataDirectory, true, startedAt}}
	restoredCount := 0
	for _, journal := range journals {
		if err := journal.readFiles(func(records []byte) { restoredCount += node.RestoreSubscriptions(records) }); err != nil {
			p.Logger.Warn("cannot read the subscription journal", "error", err)
		}
	}
	p.Logger.Info("restored subscriptions", "count", restoredCount, "seconds", (readBootClock() - startedAt).Seconds())

	ticker := time.NewTicker(journalInterval)
	defer ticker.Stop()
	var records []byte
	hasFailed := false
	for isActive := true; isActive; {
		isActive = waitForValue(ctx, ticker.C)
		if records = node.TakeSubscriptionRecords(records[:0]); len(records) == 0 {
			continue
		}
		err := errors.Join(journals[0].appendRecords(records, readBootClock()), journals[1].appendRecords(records, readBootClock()))
		if err != nil && !hasFailed {
			p.Logger.Warn("cannot write the subscription journal; repairs may start late after the next restart", "error", err)
		}
		hasFailed = err != nil
	}
}

// readFiles calls visit with the content of each file, the newer one first.
func (j *subscriptionJournal) readFiles(visit func(records []byte)) (err error) {
	for _, name := range []string{journalName, previousJournalName} {
		file, readErr := j.fs.Open(filepath.Join(j.directory, name))
		if readErr == nil {
			readErr = errors.Join(visitJournalFile(file, visit), file.Close())
		}
		if !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	return err
}

func visitJournalFile(file vfs.File, visit func(records []byte)) error {
	size, err := file.Size()
	if err != nil || size == 0 {
		return err
	}
	records := make([]byte, min(size, maxJournalSize))
	readSize, err := file.ReadAt(records, 0)
	visit(records[:readSize])
	return err
}

// appendRecords adds records to the current file. It opens that anew each time, since its directory may have been replaced.
func (j *subscriptionJournal) appendRecords(records []byte, now time.Duration) error {
	space, err := j.fs.GetSpace(j.directory)
	if err != nil {
		return err
	}
	if expected := minJournalFreeBytes + int64(len(records)); space.AvailableBytes < expected {
		// The rotation frees the previous file.
		return errors.Join(fmt.Errorf("%s has %d bytes free, expected at least %d", j.directory, space.AvailableBytes, expected), j.rotateIfDue(0, now))
	}
	open, path := j.fs.OpenVolatile, filepath.Join(j.directory, journalName)
	if j.isDurable {
		open = j.fs.OpenReadWrite
	}
	file, err := open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = j.fs.Create(path)
	}
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil {
		// This overwrites a torn last record.
		_, err = file.WriteAt(records, size-size%int64(gateway.RecordSize))
	}
	if err == nil && j.isDurable {
		if err = file.Sync(); err == nil && size == 0 {
			err = j.fs.SyncDirectory(j.directory)
		}
	}
	return errors.Join(err, file.Close(), j.rotateIfDue(size+2*int64(len(records)), now))
}

// rotateIfDue makes the current file the previous one if it is old, or if the next append would give it nextSize bytes.
func (j *subscriptionJournal) rotateIfDue(nextSize int64, now time.Duration) error {
	if now-j.rotatedAt < journalPeriod && nextSize <= maxJournalSize {
		return nil
	}
	j.rotatedAt = now
	return j.fs.Rename(filepath.Join(j.directory, journalName), filepath.Join(j.directory, previousJournalName))
}
