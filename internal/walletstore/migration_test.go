package walletstore

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/internal/migrate/walletformat"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

// linkedFS shows the database as a symbolic link to itself under another spelling of its path.
type linkedFS struct{ vfs.FS }

func (f linkedFS) ResolveLink(path string) (string, error) {
	if filepath.Base(path) == databaseFileName {
		return "/." + path, nil
	}
	return f.FS.ResolveLink(path)
}

// readOnlyDirectoryFS refuses new files in directory, also to root.
type readOnlyDirectoryFS struct {
	vfs.FS
	directory string
}

func (f readOnlyDirectoryFS) Create(path string) (vfs.File, error) {
	if filepath.Dir(path) == f.directory {
		return nil, fs.ErrPermission
	}
	return f.FS.Create(path)
}

func TestLinkedDatabaseIsConvertedWithoutANewFileBesideIt(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		config, volume := copyFixture(t, "testdata/version2", ""), t.TempDir()
		path, target := config.getPath(databaseFileName), filepath.Join(volume, databaseFileName)
		original := readFile(t, path)
		if isDamaged {
			clear(original[2*4096:])
		}
		requireSuccess(t, os.WriteFile(target, original, 0o600), os.Remove(path), os.Symlink(target, path))
		config.FS = readOnlyDirectoryFS{config.FS, volume}
		if !isDamaged {
			requireSampleWallet(t, openStore(t, config))
			if !bytes.Equal(readFile(t, config.getPath(walletformat.KeptBoltFileName)), original) {
				t.Errorf("%s differs from the original database, expected a copy", walletformat.KeptBoltFileName)
			}
		} else if _, err := Open(t.Context(), config); !errors.Is(err, ErrCorrupt) || !bytes.Equal(readFile(t, target), original) {
			t.Errorf("error %v, expected ErrCorrupt and an unchanged target", err)
		}
		if names, err := config.FS.List(volume); err != nil || len(names) != 1 {
			t.Errorf("the target's directory has %q with error %v, expected only the target", names, err)
		}
	}
}

func TestConversionInPlaceSurvivesEveryCrash(t *testing.T) {
	source := copyFixture(t, "testdata/version2", "")
	for seed, isInterrupted := 0, true; isInterrupted; seed++ {
		config := buildMemoryConfig(t, source, readFile(t, source.getPath(databaseFileName)))
		fileSystem := config.FS.(*memfs.FS)
		config.FS = linkedFS{fileSystem}
		fileSystem.CrashAt(1 + seed/8)
		_, _ = Open(t.Context(), config)
		if isInterrupted = fileSystem.IsCrashed(); !isInterrupted && seed < 8*15 {
			t.Fatalf("the open took %d file operations, expected at least 15", seed/8)
		}
		fileSystem.Crash(rand.New(rand.NewPCG(uint64(seed), 0)))
		requireSampleWallet(t, openStore(t, config))
	}
}

func TestUpgradeOfATreeFileSurvivesEveryCrash(t *testing.T) {
	source := copyFixture(t, "testdata/command-keys", "")
	for seed, isInterrupted := 0, true; isInterrupted; seed++ {
		config := buildMemoryConfig(t, source, readFile(t, source.getPath(databaseFileName)))
		fileSystem := config.FS.(*memfs.FS)
		fileSystem.CrashAt(1 + seed/8)
		_, _ = Open(t.Context(), config)
		isInterrupted = fileSystem.IsCrashed()
		if !isInterrupted && seed < 8*5 {
			t.Fatalf("the open took %d file operations, expected at least 5", seed/8)
		}
		fileSystem.Crash(rand.New(rand.NewPCG(uint64(seed), 0)))
		requireUnreportedKinds(t, openStore(t, config), KindMint, KindReceive, KindSend, KindReceive, KindCancel)
	}
}

func TestAnotherKeyDoesNotUpgradeATreeFile(t *testing.T) {
	config := copyFixture(t, "testdata/command-keys", "")
	original := readFile(t, config.getPath(databaseFileName))
	config.Key = &sampleBackup.Key
	_, _, err := readAll(t, config)
	if !errors.Is(err, ErrCorrupt) || !bytes.Equal(readFile(t, config.getPath(databaseFileName)), original) {
		t.Errorf("error %v, expected ErrCorrupt and an unchanged database", err)
	}
}
