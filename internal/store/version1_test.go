package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

// version1Directory holds files that release v0.1.0 wrote: a data directory in the middle of a
// checkpoint, its witness, an earlier snapshot, and the content of both stores as text.
const version1Directory = "testdata/version1"

func loadVersion1Files(t *testing.T) *memfs.FS {
	t.Helper()
	fileSystem := memfs.New()
	paths, err := fs.Glob(os.DirFS(version1Directory), "*/*")
	requireNoError(t, err)
	for _, name := range paths {
		requireNoError(t, fileSystem.MkdirAll("/"+path.Dir(name)))
		requireNoError(t, vfs.WriteFile(fileSystem, "/"+name, mustReadFile(t, vfs.OS, path.Join(version1Directory, name))))
	}
	return fileSystem
}

// readVersion1Model returns the expected content of the store in the directory name.
func readVersion1Model(t *testing.T, name string) model {
	t.Helper()
	text := strings.NewReader(string(mustReadFile(t, vfs.OS, path.Join(version1Directory, name+".txt"))))
	expected := model{states: stateMap{}, needsMigration: true}
	_, err := fmt.Fscanf(text, "%d %x\n", &expected.position, &expected.meta)
	requireNoError(t, err)
	for range testIDs {
		var id coin.ID
		var state replica.State
		var root, number, voteRoot, voteNumber []byte
		_, err := fmt.Fscanf(text, "%d %d %x %t %x %d %t %x %x %t\n", &id, &state.Record.Generation, &root,
			&state.HasNumber, &number, &state.Round, &state.HasVote, &voteRoot, &voteNumber, &state.Fenced)
		requireNoError(t, err)
		state.Record.Tag, state.Vote = coin.BuildTag(coin.Root(root), coin.Memo{}), coin.BuildTag(coin.Root(voteRoot), coin.Memo{})
		state.Number = coin.AuthenticityNumber(number)
		if state.HasVote {
			state.VoteRound = state.Round
			state.SetVoteNumber(coin.AuthenticityNumber(voteNumber))
		}
		expected.states[id] = state
	}
	return expected
}

func TestVersion1DirectoryOpensWholeAfterACrashAtAnyOperation(t *testing.T) {
	original, expected := loadVersion1Files(t), readVersion1Model(t, "data")
	for operationNumber, isFinished := 1, false; !isFinished; operationNumber++ {
		fileSystem := original.Clone(true)
		fileSystem.CrashAt(operationNumber)
		_, err := Open(newOptions(fileSystem))
		if isFinished = err == nil; !isFinished && !errors.Is(err, memfs.ErrCrashed) || isFinished && operationNumber == 1 {
			t.Fatalf("operation %d: error %v, expected a simulated crash", operationNumber, err)
		}
		fileSystem.Crash(newRandom(operationNumber))
		s := mustOpen(t, newOptions(fileSystem))
		if expected.requireEqual(t, s); s.GetDamage() != nil || s.GetIntactIncarnation() != testIncarnation {
			t.Fatalf("operation %d: damage %v and incarnation %d, expected none and %d", operationNumber, s.GetDamage(), s.GetIntactIncarnation(), testIncarnation)
		}
		if current, err := readManifest(fileSystem, "/data"); err != nil || current.version != formatVersion {
			t.Fatalf("operation %d: manifest %+v with error %v, expected a version that an older program refuses", operationNumber, current, err)
		}
	}
}

// Until its checkpoints have replaced every file, a directory mixes batches and segments of both versions.
func TestVersion1DirectoryKeepsFlushedBatchesAfterACrashAtAnyOperation(t *testing.T) {
	original, initial := loadVersion1Files(t), readVersion1Model(t, "data")
	for operationNumber := 1; ; operationNumber++ {
		fileSystem, random := original.Clone(true), newRandom(operationNumber)
		fileSystem.CrashAt(operationNumber)
		batches, durablePosition, err := runWorkload(t, newOptions(fileSystem), history{initial}, random)
		fileSystem.Crash(random)
		s := mustOpen(t, newOptions(fileSystem))
		if batches.find(t, s.Position()).requireEqual(t, s); s.GetDamage() != nil || s.Position() < durablePosition {
			t.Fatalf("operation %d: damage %v at position %d, expected none and at least %d", operationNumber, s.GetDamage(), s.Position(), durablePosition)
		}
		if !errors.Is(err, memfs.ErrCrashed) {
			requireNoError(t, err)
			return
		}
	}
}

func TestVersion1SnapshotRestoresWhole(t *testing.T) {
	options := newOptions(loadVersion1Files(t))
	before := string(dumpDirectory(t, options.FS, "/snapshot"))
	requireNoError(t, Restore(options, "/snapshot"))
	if restored, err := readManifest(options.FS, "/data"); err != nil || restored.version != 1 {
		t.Errorf("manifest %+v with error %v, expected version 1 until Open", restored, err)
	}
	s := mustOpen(t, options)
	if readVersion1Model(t, "snapshot").requireEqual(t, s); s.GetDamage() != nil || s.GetIntactIncarnation() != 0 {
		t.Errorf("damage %v and incarnation %d, expected none and 0", s.GetDamage(), s.GetIntactIncarnation())
	}
	if string(dumpDirectory(t, options.FS, "/snapshot")) != before {
		t.Error("Restore changed the snapshot")
	}
}
