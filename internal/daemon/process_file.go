package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"example.com/lodestone/internal/vfs"
)

// processFileFormat names the empty file that a server process keeps locked in
// its data directory. The runtime directory would not do: it may be cleared
// while the server runs.
const processFileFormat = "process-%d.lock"

// ErrNotRunning means that no server process uses a data directory.
var ErrNotRunning = errors.New("the server is not running")

// FindProcess returns the ID of the server process, paused or not, that uses
// dataDirectory. If there is none, the error is [ErrNotRunning].
func FindProcess(dataDirectory string) (int, error) {
	processID, _, err := scanProcessFiles(dataDirectory)
	if err == nil && processID == 0 {
		err = ErrNotRunning
	}
	return processID, err
}

// scanProcessFiles returns the process ID of a locked process file, or else 0 and the paths of all process files.
func scanProcessFiles(dataDirectory string) (processID int, stalePaths []string, err error) {
	names, err := vfs.OS.List(dataDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, nil, err
	}
	for _, name := range names {
		if _, err := fmt.Sscanf(name, processFileFormat, &processID); err != nil {
			continue
		}
		probe := flock.New(filepath.Join(dataDirectory, name), flock.SetFlag(os.O_RDONLY))
		isStale, err := probe.TryRLock()
		switch err = errors.Join(err, probe.Close()); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return 0, nil, err
		case isStale:
			stalePaths = append(stalePaths, probe.Path())
		default:
			return processID, nil, nil
		}
	}
	return 0, stalePaths, nil
}

// lockProcessFile makes FindProcess report this process until release is called.
// Its error wraps vfs.ErrLocked if another process uses dataDirectory.
func lockProcessFile(dataDirectory string) (release func(), err error) {
	if err := vfs.OS.MkdirAll(dataDirectory); err != nil {
		return nil, err
	}
	processID, stalePaths, err := scanProcessFiles(dataDirectory)
	if err != nil {
		return nil, err
	}
	if processID != 0 {
		return nil, fmt.Errorf("%w: process %d is running on %s", vfs.ErrLocked, processID, dataDirectory)
	}
	for _, path := range stalePaths {
		_ = os.Remove(path) // A file that stays is unlocked, and so ignored.
	}
	lock := flock.New(filepath.Join(dataDirectory, fmt.Sprintf(processFileFormat, os.Getpid())))
	// Lock waits only for a concurrent scanProcessFiles.
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	return func() { _, _ = lock.Close(), os.Remove(lock.Path()) }, nil
}
