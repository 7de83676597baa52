package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/lodestone/internal/wal"
)

// Open locks, and if necessary creates, the data directory and loads the table.
// Everything that it loads is durable when it returns.
//
// Damage is not an error: Open durably drops what is damaged, and reports it in
// GetDamage. An error that wraps [vfs.ErrLocked], [ErrWrongIdentity] or
// [ErrUnsupportedVersion] leaves every stored change in place.
func Open(options Options) (*Store, error) {
	lock, err := lockDirectory(options.FS, options.DataDirectory)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	s := &Store{options: options, directoryLock: lock}
	s.witness.options = &s.options
	if err := s.open(); err != nil {
		return nil, fmt.Errorf("open store %s: %w", options.DataDirectory, errors.Join(err, s.closeFiles()))
	}
	return s, nil
}

func (s *Store) open() error {
	options := &s.options
	if err := options.FS.MkdirAll(options.RuntimeDirectory); err != nil {
		return err
	}
	names, err := options.FS.List(options.DataDirectory)
	if err != nil {
		return err
	}
	s.logSequence = findLastLogSequence(names)
	current, err := readManifest(options.FS, options.DataDirectory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) {
		return s.openEmpty(names, err)
	}
	if err != nil {
		return err
	}
	if err := current.checkIdentity(options.Fleet, options.Server); err != nil {
		return err
	}
	if err := s.load(current, s.openLog); err != nil {
		return err
	}
	if err := s.syncLoadedFiles(names); err != nil {
		return err
	}
	if s.damage != nil {
		s.logSequence = max(s.logSequence, current.firstLogSequence)
		return s.startHistory()
	}
	if s.intactIncarnation, err = s.witness.readIncarnation(s.durable); err != nil {
		return err
	}
	if current.version < formatVersion {
		// An older program must refuse the directory before the log has a batch that it would drop as damaged.
		if err := current.write(options.FS, options.DataDirectory); err != nil {
			return err
		}
	}
	return removeUnusedFiles(options.FS, options.DataDirectory, names, current)
}

// syncLoadedFiles makes the manifest and the segments among names durable; opening a log has synced
// it and the directory. A directory that was copied by other means may exist only in the page cache.
func (s *Store) syncLoadedFiles(names []string) error {
	return runParallel(max(s.options.Parallelism, 1), len(names), func(_, index int) error {
		if _, isSegment := parseFileName(names[index], segmentPrefix); !isSegment && names[index] != manifestName {
			return nil
		}
		file, err := s.options.FS.OpenReadWrite(filepath.Join(s.options.DataDirectory, names[index]))
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	})
}

// openEmpty initializes a directory that has no valid manifest, and removes its data files.
func (s *Store) openEmpty(names []string, manifestErr error) error {
	// An initialization that was interrupted leaves only logs without records.
	hasData := slices.ContainsFunc(names, func(name string) bool {
		if sequence, isLog := parseFileName(name, logPrefix); isLog {
			return wal.Read(s.options.FS, s.options.getLogPath(sequence), func([]byte) error { return ErrDamaged }) != nil
		}
		_, isSegment := parseFileName(name, segmentPrefix)
		return isSegment
	})
	if errors.Is(manifestErr, ErrDamaged) {
		s.damage = fmt.Errorf("%w; dropped all data", manifestErr)
	} else if hasData {
		s.damage = fmt.Errorf("%w: %s has no %s; dropped all data", ErrDamaged, s.options.DataDirectory, manifestName)
	}
	s.durable = computeInitialMark(&s.options)
	return s.startHistory()
}

// startHistory makes the table in memory the content of the directory, with stamp 0, and removes
// the witness. It changes the log checksum, so that no file written before is
// ever combined with a file written afterwards.
func (s *Store) startHistory() error {
	s.stamp = 0
	next, err := s.rotateLog()
	if err != nil {
		return err
	}
	next.start.checksum = ^next.start.checksum
	err = s.writeCheckpoint(context.Background(), next, false)
	s.durable = next.start
	return err
}

// openLog replays a log file and makes it the one to append to.
func (s *Store) openLog(path string, visit func(record []byte) error) error {
	log, err := wal.Open(s.options.FS, path, visit)
	if err != nil {
		return err
	}
	if s.log != nil {
		err = s.log.Close()
	}
	s.log = log
	return err
}

func findLastLogSequence(names []string) (last uint64) {
	for _, name := range names {
		if sequence, isLog := parseFileName(name, logPrefix); isLog {
			last = max(last, sequence)
		}
	}
	return last
}
