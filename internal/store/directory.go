package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"example.com/lodestone/internal/vfs"
)

const (
	lockName      = "lock"
	manifestName  = "manifest"
	logPrefix     = "log-"
	segmentPrefix = "segment-"
)

func formatFileName(prefix string, number uint64) string {
	digits := strconv.FormatUint(number, 10)
	return prefix + "00000000"[min(len(digits), 8):] + digits
}

func parseFileName(name, prefix string) (number uint64, isMatch bool) {
	digits, hasPrefix := strings.CutPrefix(name, prefix)
	if !hasPrefix {
		return 0, false
	}
	number, err := strconv.ParseUint(digits, 10, 63)
	return number, err == nil && name == formatFileName(prefix, number)
}

// isDataFile reports whether name is a manifest, log, log end or segment, or a temporary file for one.
func isDataFile(name string) bool {
	// Directories of earlier releases may hold temporary files that end in ".tmp".
	name = strings.TrimSuffix(strings.TrimSuffix(name, vfs.TemporarySuffix), ".tmp")
	_, isLog := parseFileName(name, logPrefix)
	_, isSegment := parseFileName(name, segmentPrefix)
	return isLog || isSegment || name == manifestName || name == logEndName
}

func (o *Options) getLogPath(sequence uint64) string {
	return filepath.Join(o.DataDirectory, formatFileName(logPrefix, sequence))
}

func (o *Options) getSegmentPath(index int) string {
	return filepath.Join(o.DataDirectory, formatFileName(segmentPrefix, uint64(index)))
}

// lockDirectory creates directory if it is missing, restricts it to its owner, and locks it.
func lockDirectory(fileSystem vfs.FS, directory string) (io.Closer, error) {
	if err := fileSystem.MkdirAll(directory); err != nil {
		return nil, err
	}
	// A volume that belongs to another user keeps the mode that this user chose. Lock reports any other cause.
	_ = fileSystem.RestrictDirectory(directory)
	lock, err := fileSystem.Lock(filepath.Join(directory, lockName))
	if errors.Is(err, vfs.ErrLocked) {
		return nil, fmt.Errorf("%w; stop the server that uses %s first", err, directory)
	}
	return lock, err
}

// checkEmpty returns an error if directory has an entry other than the lock file, and the lost+found of a mount point.
func checkEmpty(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if name != lockName && name != "lost+found" {
			return fmt.Errorf("%w: directory %s contains %s, expected an empty directory", fs.ErrExist, directory, name)
		}
	}
	return err
}

// removeUnusedFiles removes the data files among names to which current does not refer.
func removeUnusedFiles(fileSystem vfs.FS, directory string, names []string, current *manifest) error {
	for _, name := range names {
		if isDataFile(name) && !current.refersTo(name) {
			if err := removeIfExists(fileSystem, filepath.Join(directory, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

func removeIfExists(fileSystem vfs.FS, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
