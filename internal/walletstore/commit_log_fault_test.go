package walletstore

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/lodestone/internal/vfs"
)

// logFault selects the calls on the commit log that fail with EIO.
type logFault string

const (
	logFaultOpen     logFault = "open"
	logFaultSize     logFault = "size"
	logFaultRead     logFault = "read"
	logFaultReadTags logFault = "read after the header"
	logFaultWrite    logFault = "write and close"
)

type faultyLogFS struct {
	vfs.FS
	fault      logFault
	faultCount atomic.Int64
}

type faultyLogFile struct {
	vfs.File
	fileSystem *faultyLogFS
}

func (f *faultyLogFS) injectFault(fault logFault) error {
	if fault != f.fault {
		return nil
	}
	f.faultCount.Add(1)
	return syscall.EIO
}

func (f *faultyLogFS) OpenVolatile(path string) (vfs.File, error) {
	if err := f.injectFault(logFaultOpen); err != nil {
		return nil, err
	}
	file, err := f.FS.OpenVolatile(path)
	return faultyLogFile{file, f}, err
}

func (f faultyLogFile) Size() (int64, error) {
	if err := f.fileSystem.injectFault(logFaultSize); err != nil {
		return 0, err
	}
	return f.File.Size()
}

func (f faultyLogFile) ReadAt(buffer []byte, offset int64) (int, error) {
	err := f.fileSystem.injectFault(logFaultRead)
	if err == nil && offset > 0 {
		err = f.fileSystem.injectFault(logFaultReadTags)
	}
	if err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (f faultyLogFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.fileSystem.injectFault(logFaultWrite); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f faultyLogFile) Close() error {
	return errors.Join(f.File.Close(), f.fileSystem.injectFault(logFaultWrite))
}

func addLogFault(config Config, fault logFault) (Config, *faultyLogFS) {
	fileSystem := &faultyLogFS{FS: config.FS, fault: fault}
	config.FS = fileSystem
	return config, fileSystem
}

func TestFailingCommitLogLeavesAnIntactWalletUsable(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	for _, fault := range []logFault{logFaultOpen, logFaultSize, logFaultRead, logFaultReadTags, logFaultWrite} {
		t.Run(string(fault), func(t *testing.T) {
			config := buildConfig(t)
			store := createStore(t, config)
			storeOperation(t, store, KindSend, "a", buildVersion(1, 1))
			requireSuccess(t, store.database.Close())

			faultyConfig, fileSystem := addLogFault(config, fault)
			store = openStore(t, faultyConfig)
			storeOperation(t, store, KindSend, "b", buildVersion(2, 1))
			_, err := store.Export(t.Context(), true).Encode("")
			requireSuccess(t, err, store.database.Close())
			if fileSystem.faultCount.Load() == 0 {
				t.Fatal("no call failed")
			}
			requireRollbackState(t, openStore(t, config), false)
		})
	}
}

func TestUnreadableCommitLogKeepsItsEvidenceOfARollback(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	config := buildConfig(t)
	store, path := createStore(t, config), config.getPath(databaseFileName)
	older := readFile(t, path)
	storeKeyedSends(t, 10, store) // The commits below reuse the first of these commit counts, but not that of key a.
	storeOperation(t, store, KindSend, "a", buildVersion(1, 1))
	requireSuccess(t, store.database.Close(), vfs.WriteFile(config.FS, path, older))

	faultyConfig, _ := addLogFault(config, logFaultReadTags)
	if _, err := Open(t.Context(), faultyConfig); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error %v, expected EIO, because the header shows a rollback whose keys are unreadable", err)
	}
	for _, fault := range []logFault{logFaultSize, logFaultRead} {
		faultyConfig, _ = addLogFault(config, fault)
		store = openStore(t, faultyConfig)
		storeOperation(t, store, KindSend, "", buildVersion(2, 1))
		requireSuccess(t, store.database.Close())
	}
	requireRollbackState(t, openStore(t, config), true, "a")
}
