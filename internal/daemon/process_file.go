package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"example.com/lodestone/internal/vfs"
)

// processFileFormat names the file that a server process keeps locked in its
// data directory. It holds readProcessNamespace. The runtime directory would
// not do: it may be cleared while the server runs.
const processFileFormat = "process-%d.lock"

// ErrNotRunning means that no server process uses a data directory.
var ErrNotRunning = errors.New("the server is not running")

// ErrOtherNamespace means that a server runs, but its process ID may be that of an unrelated process here.
var ErrOtherNamespace = errors.New("the server runs in another container or on another machine")

// FindProcess returns the ID of the server process, paused or not, that uses
// dataDirectory. If there is none, the error is [ErrNotRunning]. If it has no ID here, the error is [ErrOtherNamespace].
func FindProcess(dataDirectory string) (int, error) {
	processID, _, err := scanProcessFiles(dataDirectory)
	if err != nil || processID == 0 {
		return 0, cmp.Or(err, ErrNotRunning)
	}
	if err := checkProcessNamespace(dataDirectory, processID); err != nil {
		return 0, err
	}
	return processID, nil
}

func getProcessFilePath(dataDirectory string, processID int) string {
	return filepath.Join(dataDirectory, fmt.Sprintf(processFileFormat, processID))
}

// checkProcessNamespace returns ErrOtherNamespace if processID, which has locked its file in dataDirectory, is of another namespace than this process's.
func checkProcessNamespace(dataDirectory string, processID int) error {
	path, ownNamespace := getProcessFilePath(dataDirectory, processID), readProcessNamespace()
	if ownNamespace == "" {
		return nil
	}
	namespace, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNotRunning
	}
	if err == nil && string(namespace) != ownNamespace {
		return ErrOtherNamespace
	}
	return err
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
	lock := flock.New(getProcessFilePath(dataDirectory, os.Getpid()))
	if err := os.WriteFile(lock.Path(), []byte(readProcessNamespace()), 0o600); err != nil {
		return nil, err
	}
	// Lock waits only for a concurrent scanProcessFiles.
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	return func() { _, _ = lock.Close(), os.Remove(lock.Path()) }, nil
}
