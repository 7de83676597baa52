package store

import (
	"errors"
	"fmt"
	"path/filepath"

	"example.com/lodestone/internal/wal"
)

// verifyCopy returns an error wrapping [ErrDamaged] unless the segments and logs of current in directory are those that s has
// written, up to end. Unlike a load, it holds one file in memory at a time. The caller holds checkpointMutex.
func (s *Store) verifyCopy(directory string, current *manifest, end logMark) error {
	copied := Options{FS: s.options.FS, DataDirectory: directory}
	var content []byte
	segments := s.table.getSegments()
	for _, reference := range current.segments {
		path := copied.getSegmentPath(reference.index)
		file, err := copied.FS.Open(path)
		if err != nil {
			return err
		}
		content, err = file.ReadOnce(content)
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
		if _, err := parseEnvelope(content, segmentMagic); err != nil || reference.index >= len(segments) ||
			segments[reference.index] == nil || segments[reference.index].fileChecksum != getEnvelopeChecksum(content) {
			return fmt.Errorf("%w: %s is not the file that the server wrote", ErrDamaged, filepath.Base(path))
		}
	}
	// The mark also reveals a corrupt last batch, which wal.Read takes for a torn write.
	mark, isEntries := current.start, false
	for sequence := current.firstLogSequence; sequence <= s.logSequence; sequence++ {
		err := wal.Read(copied.FS, copied.getLogPath(sequence), func(record []byte) error {
			if isEntries {
				mark = mark.advance(record)
			}
			isEntries = !isEntries
			return nil
		})
		if errors.Is(err, wal.ErrUnsupportedVersion) {
			return markDamaged(err)
		} else if err != nil {
			return err
		}
	}
	if mark != end {
		return fmt.Errorf("%w: the log files end at position %d with checksum %08x, expected %d and %08x", ErrDamaged, mark.position, mark.checksum, end.position, end.checksum)
	}
	return nil
}

// requestRewrite makes the next checkpoint due, and lets it replace every file from the table in memory.
func (s *Store) requestRewrite() {
	for _, source := range s.table.getSegments() {
		if source != nil {
			source.lock()
			source.isDirty = true
			source.mutex.Unlock()
		}
	}
	s.isRewriteRequested.Store(true)
}
