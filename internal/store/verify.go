package store

import (
	"errors"
	"fmt"
	"path/filepath"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wal"
)

// expectedFiles describes the segments and logs that a store has written.
type expectedFiles struct {
	manifest *manifest
	// segmentChecksums is by index. After an interrupted checkpoint they differ from the manifest's.
	segmentChecksums map[int]uint32
	lastLogSequence  uint64
	end              logMark
}

// describeFiles returns the files of current, up to end. The caller holds checkpointMutex.
func (s *Store) describeFiles(current *manifest, end logMark) expectedFiles {
	expected := expectedFiles{current, map[int]uint32{}, s.logSequence, end}
	for index, source := range s.table.getSegments() {
		if source != nil {
			expected.segmentChecksums[index] = source.fileChecksum
		}
	}
	return expected
}

// verify returns an error for which isDamage is true unless directory has the files of e.
// Unlike a load, it holds one file in memory at a time.
func (e expectedFiles) verify(fileSystem vfs.FS, directory string) error {
	copied, current, end := Options{FS: fileSystem, DataDirectory: directory}, e.manifest, e.end
	var content []byte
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
		if _, err := parseEnvelope(content, segmentMagic); err != nil || e.segmentChecksums[reference.index] != getEnvelopeChecksum(content) {
			return fmt.Errorf("%w: %s is not the file that the server wrote", ErrDamaged, filepath.Base(path))
		}
	}
	// The mark also reveals a corrupt last batch, which wal.Read takes for a torn write.
	mark, isEntries := current.start, false
	for sequence := current.firstLogSequence; sequence <= e.lastLogSequence; sequence++ {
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
