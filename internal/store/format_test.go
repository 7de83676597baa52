package store

import (
	"bytes"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

var updateGolden = flag.Bool("update", false, "rewrite the golden file")

const goldenPath, version2Path = "testdata/version3.golden", "testdata/version2.golden"

// dumpDirectory returns one line per file: its path and its content in hexadecimal.
func dumpDirectory(t testing.TB, fileSystem vfs.FS, directory string) (dump []byte) {
	t.Helper()
	for _, path := range listDataFiles(t, fileSystem, directory) {
		dump = fmt.Appendf(dump, "%s %x\n", path, mustReadFile(t, fileSystem, path))
	}
	return dump
}

func loadGoldenFiles(t testing.TB, path string) *memfs.FS {
	t.Helper()
	fileSystem := memfs.New()
	requireNoError(t, errors.Join(fileSystem.MkdirAll("/data"), fileSystem.MkdirAll("/run")))
	for line := range strings.Lines(string(mustReadFile(t, vfs.OS, path))) {
		fields := strings.Fields(line)
		content, err := hex.DecodeString(fields[1])
		requireNoError(t, errors.Join(err, vfs.WriteFile(fileSystem, fields[0], content)))
	}
	return fileSystem
}

// buildGoldenModel returns the content that the golden files of every version have.
func buildGoldenModel() model {
	voted := computeMintedState(1)
	voted.Round, voted.VoteRound, voted.HasVote, voted.Vote, voted.Fenced = 2, 2, true, coin.Tag{0xAA, 23: 0xCC}, true
	voted.SetVoteNumber(coin.AuthenticityNumber{0xBB})
	withoutNumber := computeMintedState(BlockSize)
	withoutNumber.HasNumber, withoutNumber.Number = false, [16]byte{}
	states := stateMap{0: withoutNumber, 1: voted, BlockSize: withoutNumber, segmentSize: voted}
	return model{states: states, meta: []byte("new"), stamp: 6}
}

func requireGoldenModel(t *testing.T, path string, expected model) {
	t.Helper()
	loaded := mustOpen(t, newOptions(loadGoldenFiles(t, path)))
	if loaded.GetIntactIncarnation() != testIncarnation {
		t.Fatalf("incarnation %d, expected %d", loaded.GetIntactIncarnation(), testIncarnation)
	}
	expected.requireEqual(t, loaded)
}

func TestGoldenFormat(t *testing.T) {
	fileSystem, expected := memfs.New(), buildGoldenModel()
	locked, permitted := computeMintedState(63), computeMintedState(64)
	locked.Round, locked.Permit, locked.Fenced, locked.Rejoined = 4, quorum.PermitNone, true, true
	locked.HasVote, locked.Vote, locked.VoteRound, locked.HasLock, locked.LockRound = true, coin.Tag{0xDD}, 3, true, 2
	permitted.Round, permitted.Permit, permitted.Vote = 1, quorum.PermitOne, coin.Tag{0xEE}
	expected.states[63], expected.states[64] = locked, permitted

	s := mustOpen(t, newOptions(fileSystem))
	s.SetWitness(testIncarnation)
	s.Put(0, computeMintedState(7))
	for _, id := range []coin.ID{1, 63, BlockSize} {
		s.Put(id, expected.states[id])
	}
	s.PutMeta([]byte("old"))
	s.PutStamp(5)
	s.PutNeedsMigration(true)
	requireNoError(t, s.Checkpoint(t.Context()))
	for _, id := range []coin.ID{0, 64, segmentSize} {
		s.Put(id, expected.states[id])
	}
	s.PutMeta(expected.meta)
	s.PutStamp(expected.stamp)
	s.PutNeedsMigration(false)
	requireNoError(t, s.Close())

	actual := append(dumpDirectory(t, fileSystem, "/data"), dumpDirectory(t, fileSystem, "/run")...)
	if *updateGolden {
		requireNoError(t, os.WriteFile(goldenPath, actual, 0o600))
	}
	if !bytes.Equal(actual, mustReadFile(t, vfs.OS, goldenPath)) {
		t.Fatalf("files differ from %s; a format change needs a new version:\n%s", goldenPath, actual)
	}
	expected.position = s.Position()
	requireGoldenModel(t, goldenPath, expected)
}

func TestVersion2FilesOpenWhole(t *testing.T) {
	expected := buildGoldenModel()
	expected.position, expected.needsMigration = 0x147, true
	requireGoldenModel(t, version2Path, expected)
}

// FuzzOpen replaces the body of one file and gives it a valid checksum, so that the input reaches the parser.
func FuzzOpen(f *testing.F) {
	golden := loadGoldenFiles(f, goldenPath)
	paths := []string{"/data/manifest", "/data/segment-00000000", "/run/witness"}
	for index, path := range paths {
		content := mustReadFile(f, golden, path)
		f.Add(uint8(index), content[:len(content)-checksumSize])
		content = mustReadFile(f, vfs.OS, version1Directory+path)
		f.Add(uint8(index), content[:len(content)-checksumSize])
	}
	f.Fuzz(func(t *testing.T, index uint8, content []byte) {
		fileSystem := golden.Clone(true)
		requireNoError(t, vfs.WriteFile(fileSystem, paths[int(index)%len(paths)], finishEnvelope(bytes.Clone(content))))
		s, err := Open(newOptions(fileSystem))
		if errors.Is(err, ErrWrongIdentity) || errors.Is(err, ErrUnsupportedVersion) {
			return
		}
		requireNoError(t, err)
		requireStableReopen(t, s)
	})
}

func FuzzReplay(f *testing.F) {
	state := mutateState(computeMintedState(5), newRandom(3))
	f.Add(appendMetaEntry(appendCoinEntry(nil, 5, new(computeMintedState(4)), &state), []byte("meta")))
	f.Fuzz(func(t *testing.T, entries []byte) {
		options := newOptions(memfs.New())
		s := mustOpen(t, options)
		s.extendBuffer(bytes.Clone(entries))
		requireNoError(t, s.Close())
		s = mustOpen(t, options)
		if (s.GetDamage() == nil) != (s.Position() == uint64(len(entries))) {
			t.Fatalf("damage %v at position %d, expected either damage or position %d", s.GetDamage(), s.Position(), len(entries))
		}
		requireStableReopen(t, s)
	})
}

// requireStableReopen checks that s, whatever it loaded, can be checkpointed and reopened without damage.
func requireStableReopen(t *testing.T, s *Store) {
	t.Helper()
	requireNoError(t, errors.Join(s.Checkpoint(t.Context()), s.Close()))
	reopened := mustOpen(t, s.options)
	if reopened.GetDamage() != nil || reopened.GetCounts() != s.GetCounts() || !bytes.Equal(reopened.GetMeta(), s.GetMeta()) {
		t.Fatalf("damage %v and counts %+v, expected none and %+v", reopened.GetDamage(), reopened.GetCounts(), s.GetCounts())
	}
}

// The release that wrote the source must open an upgrade's copy.
func TestRestoreEditsNoEarlierFormat(t *testing.T) {
	fileSystem := loadGoldenFiles(t, version2Path)
	options := newOptions(fileSystem)
	options.DataDirectory = "/copy"
	requireNoError(t, RestoreWithMeta(options, "/data", func([]byte) []byte { return []byte("edited") }))
	requireNoError(t, fileSystem.Remove("/copy/"+logEndName)) // As the runbook does.
	copied := bytes.ReplaceAll(dumpDirectory(t, fileSystem, "/copy"), []byte("/copy/"), []byte("/data/"))
	if expected := dumpDirectory(t, fileSystem, "/data"); !bytes.Equal(copied, expected) {
		t.Errorf("the copy has the files\n%s\nexpected those of the source:\n%s", copied, expected)
	}
}
