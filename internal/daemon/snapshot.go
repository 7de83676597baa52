package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"example.com/lodestone/internal/serverdir"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

// snapshotMarkerName is an empty file in the data directory. Its modification time is that of the last snapshot.
const snapshotMarkerName = "last-snapshot"

// snapshotStallTimeout is when a running snapshot counts as failed. A system call on its disk cannot be interrupted.
const snapshotStallTimeout = 15 * time.Minute

// SnapshotRequest says where a server writes a snapshot.
type SnapshotRequest struct {
	// Destination must be missing or empty, unless KeepCount is above 0.
	Destination string `json:"destination"`
	// KeepCount above 0 makes Destination a serverdir.SnapshotSeries that keeps that many snapshots.
	KeepCount int `json:"keep_count"`
}

// GetRecords returns the server's records of signed proposals and revoked relays.
func (o *Options) GetRecords() serverdir.Records {
	return serverdir.Records{Directory: cmp.Or(o.Directory, o.DataDirectory), DataDirectory: o.DataDirectory}
}

// writeSnapshot returns the path of the new snapshot.
func (p *process) writeSnapshot(request SnapshotRequest) (path string, err error) {
	running := p.running.Load()
	if running == nil {
		return "", errors.New("the server is still loading its data directory; try again")
	}
	select {
	case p.snapshotSlot <- struct{}{}:
		defer func() { <-p.snapshotSlot }()
	case <-time.After(snapshotStallTimeout):
		return "", fmt.Errorf("an earlier snapshot has not ended after %v; check its disk", snapshotStallTimeout)
	}
	defer time.AfterFunc(snapshotStallTimeout, func() {
		p.health.isSnapshotFailing.Store(true)
		p.metrics.SnapshotFailures.Inc()
		p.Logger.Error("a snapshot has not ended; check its disk", "destination", request.Destination, "seconds", snapshotStallTimeout.Seconds())
	}).Stop()
	write := func(directory string) error {
		// The records may belong to root, which must not end all snapshots of the coins.
		files, err := p.GetRecords().ReadAll()
		if err != nil {
			p.Logger.Warn("the snapshot lacks a record of a signature or a revocation; back that file up by other means", "error", err)
		}
		p.tracker.AddToSnapshot(files)
		return running.store.SnapshotWithFiles(directory, files)
	}
	if request.KeepCount > 0 {
		series := serverdir.SnapshotSeries{Directory: request.Destination, Fleet: p.Fleet.ID, Server: p.self}
		path, err = series.Add(time.Now(), request.KeepCount, write)
	} else {
		path, err = request.Destination, write(request.Destination)
	}
	switch {
	case errors.Is(err, store.ErrDamaged):
		p.health.isStoreDamaged.Store(true)
		signal(running.activity) // An active period ends with a checkpoint, if one is due.
		return "", fmt.Errorf("%w; the server now rewrites its files from memory; check the disks, and try again", err)
	case slices.ContainsFunc([]error{fs.ErrPermission, syscall.EROFS}, func(cause error) bool { return errors.Is(err, cause) }):
		return "", fmt.Errorf("%w; the server, as user %d, writes the snapshot, and under systemd only to the unit's ReadWritePaths", err, os.Geteuid())
	case errors.Is(err, fs.ErrExist) && request.KeepCount == 0:
		return "", fmt.Errorf("%w; pass --keep to store several snapshots in one directory", err)
	case err != nil:
		return "", err
	}
	return path, vfs.WriteFile(vfs.OS, filepath.Join(p.DataDirectory, snapshotMarkerName), nil)
}

// readSnapshotAge returns the seconds since the last snapshot, or nil if there was none.
func (p *process) readSnapshotAge() *float64 {
	info, err := os.Stat(filepath.Join(p.DataDirectory, snapshotMarkerName))
	if err != nil {
		return nil
	}
	return new(max(time.Since(info.ModTime()), 0).Seconds())
}
