package store

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wal"
)

// Open locks, and if necessary creates, the data directory and loads the table.
// Everything that a read returns from the files is durable.
//
// Without Options.RequiresIntact, damage is not an error: Open durably drops what is damaged, and reports it in
// GetDamage. An error that wraps [vfs.ErrLocked], [ErrWrongIdentity] or
// [ErrUnsupportedVersion] leaves every stored change in place.
func Open(options Options) (*Store, error) {
	if options.RequiresIntact {
		options.LoadsAsync = false
		if _, err := readManifest(options.FS, options.DataDirectory); isDamage(err) {
			return nil, fmt.Errorf("open store %s: %w", options.DataDirectory, markDamaged(err))
		}
	}
	lock, err := lockDirectory(options.FS, options.DataDirectory)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	s := &Store{options: options, directoryLock: lock, loaded: loadResult{done: make(chan struct{})}}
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
	if isDamage(err) && !options.RequiresIntact {
		return s.openEmpty(names, err)
	}
	if err != nil {
		return err
	}
	if err := current.checkIdentity(options.Fleet, options.Server); err != nil {
		return err
	}
	return s.openExisting(names, current)
}

func (s *Store) openExisting(names []string, current *manifest) error {
	options, l := &s.options, newLoader(s, current)
	if err := s.resumeArchive(names); err != nil {
		return err
	}
	if err := l.readLogs(s.openLog); err != nil {
		return err
	}
	incarnation, err := s.witness.readIncarnation(s.durable)
	if err != nil {
		return err
	}
	isAsync := options.LoadsAsync && incarnation == 0 && l.logDamage == nil
	if !isAsync {
		if s.finishLoad(l); s.loaded.err != nil && options.RequiresIntact {
			return fmt.Errorf("loading it would give: %w", s.loaded.err)
		} else if s.loaded.err != nil {
			return s.DropDamage()
		}
	}
	// The manifest of a copied directory may not be durable yet. And an earlier release
	// must refuse the directory before the log has a batch that it would drop as damaged.
	if current.version < formatVersion {
		err = current.write(options.FS, options.DataDirectory)
	} else {
		err = syncFile(options.FS, filepath.Join(options.DataDirectory, manifestName))
	}
	if err == nil {
		err = removeUnusedFiles(options.FS, options.DataDirectory, names, current)
	}
	if s.intactIncarnation = incarnation; err == nil && isAsync {
		s.loadAsync(l)
	}
	return err
}

func syncFile(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.OpenReadWrite(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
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
	close(s.loaded.done)
	return errors.Join(removeArchiveMarkers(s.options.FS, s.options.DataDirectory), s.startHistory())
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
