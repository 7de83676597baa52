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
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

var updateGolden = flag.Bool("update", false, "rewrite the golden file")

const goldenPath = "testdata/version2.golden"

// dumpDirectory returns one line per file: its path and its content in hexadecimal.
func dumpDirectory(t testing.TB, fileSystem vfs.FS, directory string) (dump []byte) {
	t.Helper()
	for _, path := range listDataFiles(t, fileSystem, directory) {
		dump = fmt.Appendf(dump, "%s %x\n", path, mustReadFile(t, fileSystem, path))
	}
	return dump
}

func loadGoldenFiles(t testing.TB) *memfs.FS {
	t.Helper()
	fileSystem := memfs.New()
	requireNoError(t, errors.Join(fileSystem.MkdirAll("/data"), fileSystem.MkdirAll("/run")))
	for line := range strings.Lines(string(mustReadFile(t, vfs.OS, goldenPath))) {
		fields := strings.Fields(line)
		content, err := hex.DecodeString(fields[1])
		requireNoError(t, errors.Join(err, vfs.WriteFile(fileSystem, fields[0], content)))
	}
	return fileSystem
}

func TestGoldenFormat(t *testing.T) {
	fileSystem := memfs.New()
	s := mustOpen(t, newOptions(fileSystem))
	s.SetWitness(testIncarnation)
	voted := computeMintedState(1)
	voted.Round, voted.HasVote, voted.Vote, voted.VoteNumber[0], voted.Fenced = 2, true, coin.Tag{0xAA, 23: 0xCC}, 0xBB, true
	withoutNumber := computeMintedState(BlockSize)
	withoutNumber.HasNumber, withoutNumber.Number = false, [16]byte{}
	s.Put(0, computeMintedState(7))
	s.Put(1, voted)
	s.Put(BlockSize, withoutNumber)
	s.PutMeta([]byte("old"))
	s.PutStamp(5)
	requireNoError(t, s.Checkpoint(t.Context()))
	s.Put(0, withoutNumber)
	s.Put(segmentSize, voted)
	s.PutMeta([]byte("new"))
	s.PutStamp(6)
	mustFlush(t, s)

	actual := append(dumpDirectory(t, fileSystem, "/data"), dumpDirectory(t, fileSystem, "/run")...)
	if *updateGolden {
		requireNoError(t, os.WriteFile(goldenPath, actual, 0o600))
	}
	if !bytes.Equal(actual, mustReadFile(t, vfs.OS, goldenPath)) {
		t.Fatalf("files differ from %s; a format change needs a new version:\n%s", goldenPath, actual)
	}
	loaded := mustOpen(t, newOptions(loadGoldenFiles(t)))
	if loaded.GetIntactIncarnation() != testIncarnation {
		t.Fatalf("incarnation %d, expected %d", loaded.GetIntactIncarnation(), testIncarnation)
	}
	model{
		states:   stateMap{0: withoutNumber, 1: voted, BlockSize: withoutNumber, segmentSize: voted},
		meta:     []byte("new"),
		stamp:    6,
		position: s.Position(),
	}.requireEqual(t, loaded)
}

// FuzzOpen replaces the body of one file and gives it a valid checksum, so that the input reaches the parser.
func FuzzOpen(f *testing.F) {
	golden := loadGoldenFiles(f)
	paths := []string{"/data/manifest", "/data/segment-00000000", "/run/witness"}
	for index, path := range paths {
		content := mustReadFile(f, golden, path)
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
