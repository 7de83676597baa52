package serverdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
)

const (
	snapshotTimeLayout = "20060102T150405.000Z"
	// partialName takes the place of the time in the name of a snapshot that is being written.
	partialName = "partial"
	// expiredInfix precedes the time in the name of a snapshot that is being removed.
	expiredInfix = "expired-"
)

// SnapshotSeries is the snapshots of one server in one directory. Each is named
// by fleet, server and time, so servers may share Directory with each other and
// with other files.
type SnapshotSeries struct {
	Directory string
	Fleet     coin.FleetID
	Server    coin.ServerIndex
}

func (s SnapshotSeries) getPrefix() string { return fmt.Sprintf("%x-%02d-", s.Fleet[:4], s.Server) }

func (s SnapshotSeries) parseTime(name string) (parsed time.Time, isMember bool) {
	suffix, hasPrefix := strings.CutPrefix(name, s.getPrefix())
	parsed, err := time.Parse(snapshotTimeLayout, suffix)
	return parsed, hasPrefix && err == nil
}

// List returns the paths of the complete snapshots, oldest first.
func (s SnapshotSeries) List() (paths []string, err error) {
	names, err := vfs.OS.List(s.Directory)
	for _, name := range names {
		if _, isMember := s.parseTime(name); isMember {
			paths = append(paths, filepath.Join(s.Directory, name))
		}
	}
	return paths, err
}

// Add calls write with a missing directory, adds that to the series, and returns
// its path. Only then does it remove the oldest other snapshots, so that keepCount
// remain. The new name sorts last whatever now is. Calls for one server must not overlap.
func (s SnapshotSeries) Add(now time.Time, keepCount int, write func(directory string) error) (string, error) {
	others, err := s.List()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if len(others) > 0 {
		latest, _ := s.parseTime(filepath.Base(others[len(others)-1]))
		if earliest := latest.Add(time.Millisecond); now.Before(earliest) {
			now = earliest
		}
	}
	path := filepath.Join(s.Directory, s.getPrefix()+now.UTC().Format(snapshotTimeLayout))
	partialPath := filepath.Join(s.Directory, s.getPrefix()+partialName)
	if err := os.RemoveAll(partialPath); err != nil {
		return "", err
	}
	if err := write(partialPath); err != nil {
		return "", errors.Join(err, os.RemoveAll(partialPath))
	}
	if err := errors.Join(os.Rename(partialPath, path), vfs.OS.SyncDirectory(s.Directory)); err != nil {
		return "", err
	}
	return path, s.removeSnapshots(others[:max(len(others)+1-keepCount, 0)])
}

// removeSnapshots removes paths, and whatever an earlier call has left. It renames
// them first, so that a half-removed snapshot is not in the series and blocks no later one.
func (s SnapshotSeries) removeSnapshots(paths []string) error {
	expiredPrefix := s.getPrefix() + expiredInfix
	names, err := vfs.OS.List(s.Directory)
	for _, path := range paths {
		name := expiredPrefix + strings.TrimPrefix(filepath.Base(path), s.getPrefix())
		names, err = append(names, name), errors.Join(err, os.Rename(path, filepath.Join(s.Directory, name)))
	}
	for _, name := range names {
		if strings.HasPrefix(name, expiredPrefix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(s.Directory, name)))
		}
	}
	return err
}
