package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/lodestone/internal/migrate/storeformat"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wal"
)

// Restore replaces the store in options.DataDirectory with the one in snapshotDirectory.
// It changes nothing if a server uses either directory ([vfs.ErrLocked]), if the snapshot
// is incomplete or corrupt ([ErrDamaged]), if either store is not that of options.Fleet and
// options.Server ([ErrWrongIdentity]), or if the snapshot does not fit in the free space and
// that of the old store ([ErrNoSpace]). After any other error or a crash, the directory
// holds the old store, the snapshot or no store; call it again.
func Restore(options Options, snapshotDirectory string) error {
	return RestoreWithMeta(options, snapshotDirectory, func(meta []byte) []byte { return meta })
}

// RestoreWithMeta is [Restore] with the metadata that editMeta returns for the snapshot's. No crash leaves a store without the edit.
// editMeta must not modify its argument. A snapshot of an earlier format version stays unedited, since the release
// that wrote it could not read the edit.
func RestoreWithMeta(options Options, snapshotDirectory string, editMeta func(meta []byte) []byte) error {
	if err := restore(&options, snapshotDirectory, editMeta); err != nil {
		return fmt.Errorf("restore %s from %s: %w", options.DataDirectory, snapshotDirectory, err)
	}
	return nil
}

func restore(options *Options, snapshotDirectory string, editMeta func([]byte) []byte) (err error) {
	fileSystem, dataDirectory := options.FS, options.DataDirectory
	if filepath.Clean(snapshotDirectory) == filepath.Clean(dataDirectory) {
		return fmt.Errorf("%w: the snapshot directory is the data directory", fs.ErrInvalid)
	}
	lock, err := lockDirectory(fileSystem, dataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	snapshotNames, err := fileSystem.List(snapshotDirectory)
	if err != nil {
		return err
	}
	// A directory with a lock file may be in use, or be dataDirectory under another name.
	if slices.Contains(snapshotNames, lockName) {
		snapshotLock, lockErr := lockDirectory(fileSystem, snapshotDirectory)
		if lockErr != nil {
			return lockErr
		}
		defer func() { err = errors.Join(err, snapshotLock.Close()) }()
	}
	plan, err := planRestore(options, snapshotDirectory)
	if err != nil {
		return err
	}
	loaded, err := verifySnapshot(plan, options.Parallelism, snapshotNames)
	if err != nil {
		return err
	}
	plan.end = loaded.durable
	if meta := editMeta(loaded.meta); plan.manifest.version == formatVersion && !bytes.Equal(meta, loaded.meta) {
		logPath, start := options.getLogPath(loaded.logSequence), loaded.durable
		plan.end = start.advance(appendMetaEntry(nil, meta))
		plan.finish = func() error { return appendMetaBatch(fileSystem, logPath, start, meta) }
	}
	if err := removeStore(fileSystem, dataDirectory); err != nil {
		return err
	}
	return plan.run(dataDirectory)
}

// appendMetaBatch durably appends meta to the log file at path, which ends at start.
func appendMetaBatch(fileSystem vfs.FS, path string, start logMark, meta []byte) error {
	log, err := wal.Open(fileSystem, path, func([]byte) error { return nil })
	if err != nil {
		return err
	}
	return errors.Join(log.Append(append(start.appendTo(nil), formatVersion), appendMetaEntry(nil, meta)), log.Close())
}

// planRestore checks the identity of both stores, and the free space.
func planRestore(options *Options, snapshotDirectory string) (*copyPlan, error) {
	plan, err := planCopy(options.FS, snapshotDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s has no %s, expected a complete snapshot", ErrDamaged, snapshotDirectory, manifestName)
	}
	if err != nil {
		return nil, err
	}
	if err := plan.manifest.checkIdentity(options.Fleet, options.Server); err != nil {
		return nil, fmt.Errorf("the snapshot is a %w", err)
	}
	if current, err := readManifest(options.FS, options.DataDirectory); err == nil {
		if err := current.checkIdentity(options.Fleet, options.Server); err != nil {
			return nil, fmt.Errorf("the data directory holds a %w; move it away if it is not in use", err)
		}
		if isLinkedToArchive(options.FS, options.DataDirectory, current) {
			return plan, plan.checkSpace(options.DataDirectory, sumSizes(plan.sizes))
		}
	} else if !isDamage(err) {
		return nil, err
	}
	replacedSizes, err := listFileSizes(options.FS, options.DataDirectory, isDataFile)
	if err != nil {
		return nil, err
	}
	return plan, plan.checkSpace(options.DataDirectory, sumSizes(plan.sizes)-sumSizes(replacedSizes))
}

// mayEndInCrash reports whether an incomplete last batch is normal in the directory with current and the files names.
func mayEndInCrash(current *manifest, names []string) bool {
	// A copy of a crashed server's directory has no process file, but keeps the torn batch after its recorded end.
	isStoppedEarlierRelease := current.version < formatVersion &&
		!storeformat.HasProcessFile(names) && !slices.Contains(names, logEndName)
	return slices.Contains(names, lockName) && !isStoppedEarlierRelease
}

// verifySnapshot loads the source of plan, which has the files names, without changing it.
func verifySnapshot(plan *copyPlan, parallelism int, names []string) (*Store, error) {
	options := Options{FS: plan.fileSystem, DataDirectory: plan.source, Parallelism: parallelism}
	loaded := &Store{options: options, logSequence: findLastLogSequence(names)}
	l := newLoader(loaded, plan.manifest)
	l.isReadOnly = true
	readLog, mayHaveCrashed := wal.ReadComplete, mayEndInCrash(plan.manifest, names)
	if mayHaveCrashed {
		readLog = wal.Read
	}
	err := l.readLogs(func(path string, visit func([]byte) error) error { return readLog(plan.fileSystem, path, visit) })
	if err != nil {
		return nil, err
	}
	if errors.Is(l.logDamage, wal.ErrIncomplete) && slices.Contains(names, lockName) {
		return nil, fmt.Errorf("nothing restored: %w; copy the directory again, or, if its server crashed, "+
			"start and stop that release on it once", l.logDamage)
	}
	if _, err := l.loadSegments(); err != nil {
		return nil, fmt.Errorf("nothing restored, because loading the snapshot would give: %w", err)
	}
	if err := l.checkLogEnd(!mayHaveCrashed && plan.manifest.version == formatVersion); err != nil {
		return nil, fmt.Errorf("nothing restored: %w", err)
	}
	return loaded, nil
}
