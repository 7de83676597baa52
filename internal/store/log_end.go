package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"example.com/lodestone/internal/vfs"
)

// A log that is cut between two batches looks complete, so every copy and every closed store has a file that
// records where its log ends. It is not a field of the manifest, because a copy keeps the format of its source.
const (
	logEndName  = "log-end"
	logEndMagic = "LODE-END"
)

// writeLogEnd durably records that the log of current, the manifest of directory, contains end.
func writeLogEnd(fileSystem vfs.FS, directory string, current *manifest, end logMark) error {
	content := finishEnvelope(end.appendTo(current.start.appendTo(beginEnvelope(nil, logEndMagic))))
	return vfs.WriteFile(fileSystem, filepath.Join(directory, logEndName), content)
}

// recordLogEnd calls writeLogEnd for the data directory. The caller holds checkpointMutex and flushMutex.
func (s *Store) recordLogEnd() error {
	current, err := readManifest(s.options.FS, s.options.DataDirectory)
	if err != nil {
		return err
	}
	return writeLogEnd(s.options.FS, s.options.DataDirectory, current, s.durable)
}

// checkLogEnd returns an error wrapping [ErrDamaged] unless the log that l has read contains its recorded
// end. A directory without that record passes unless isRequired.
func (l *loader) checkLogEnd(isRequired bool) error {
	options := &l.store.options
	path := filepath.Join(options.DataDirectory, logEndName)
	content, err := vfs.ReadFile(options.FS, path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && isRequired:
		return fmt.Errorf("%w: %s is missing, expected a complete snapshot", ErrDamaged, path)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	body, err := parseEnvelope(content, logEndMagic)
	start, end := body.readLogMark(), body.readLogMark()
	if err == nil {
		err = body.finish()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	// A record with another start precedes a checkpoint of the store.
	if start == l.manifest.start && end != start && !l.hasBatchEnd(end) {
		return fmt.Errorf("%w: the log is truncated or replaced: it ends at position %d, and %s records %d",
			ErrDamaged, l.store.durable.position, path, end.position)
	}
	return nil
}
