package store

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

func mustReadFile(t testing.TB, fileSystem vfs.FS, filePath string) []byte {
	t.Helper()
	content, err := vfs.ReadFile(fileSystem, filePath)
	requireNoError(t, err)
	return content
}

func flipByte(t *testing.T, fileSystem vfs.FS, filePath string, offset int) {
	t.Helper()
	content := mustReadFile(t, fileSystem, filePath)
	content[offset] ^= 0x10
	requireNoError(t, vfs.WriteFile(fileSystem, filePath, content))
}

func listDataFiles(t testing.TB, fileSystem vfs.FS, directory string) (paths []string) {
	t.Helper()
	names, err := fileSystem.List(directory)
	requireNoError(t, err)
	for _, name := range names {
		if name != lockName {
			paths = append(paths, path.Join(directory, name))
		}
	}
	return paths
}

// requireEarlierState checks that s is in a state of batches, except for whole
// segments that it reported as damaged.
func requireEarlierState(t *testing.T, s *Store, batches history) {
	t.Helper()
	expected := batches.find(t, s.Position())
	if s.GetDamage() != nil {
		expected = expected.dropDamage(func(index int) bool { return s.table.findSegment(coin.ID(index)*segmentSize) == nil })
	}
	expected.requireEqual(t, s)
}

func TestDamageIsReportedAndDroppedDurably(t *testing.T) {
	const logPath, segmentPath = "/data/log-00000003", "/data/segment-00000001"
	corrupt := func(filePath string, offset int) func(*testing.T, *servedStore) {
		return func(t *testing.T, f *servedStore) { flipByte(t, f.fs, filePath, offset) }
	}
	remove := func(filePath string) func(*testing.T, *servedStore) {
		return func(t *testing.T, f *servedStore) { requireNoError(t, f.fs.Remove(filePath)) }
	}
	tests := map[string]struct {
		damage          func(*testing.T, *servedStore)
		batchCount      int
		droppedSegments []int
	}{
		"corrupt manifest":    {corrupt("/data/manifest", 20), 0, nil},
		"corrupt version":     {corrupt("/data/manifest", 8), 0, nil},
		"missing manifest":    {remove("/data/manifest"), 0, nil},
		"corrupt log header":  {corrupt(logPath, 8), 20, nil},
		"corrupt batch size":  {corrupt(logPath, 18), 20, nil},
		"missing log":         {remove(logPath), 20, nil},
		"corrupt segment":     {corrupt(segmentPath, 50), 25, []int{1}},
		"missing segment":     {remove(segmentPath), 25, []int{1}},
		"missing end segment": {remove("/data/segment-00000003"), 25, []int{3}},
		"corrupt last batch": {func(t *testing.T, f *servedStore) {
			flipByte(t, f.fs, logPath, int(f.store.log.Size())-10)
		}, 24, nil},
		"stale segment": {func(t *testing.T, f *servedStore) {
			requireNoError(t, vfs.WriteFile(f.fs, segmentPath, mustReadFile(t, f.earlier, segmentPath)))
		}, 25, []int{1}},
		"stale manifest": {func(t *testing.T, f *servedStore) {
			requireNoError(t, vfs.WriteFile(f.fs, "/data/manifest", mustReadFile(t, f.earlier, "/data/manifest")))
		}, 10, []int{0, 1, 3}},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			f := newServedStore(t)
			test.damage(t, f)
			requireNoError(t, f.fs.SyncDirectory("/data"))
			expected := f.batches[test.batchCount].dropDamage(func(index int) bool { return slices.Contains(test.droppedSegments, index) })
			for operationNumber := 1; ; operationNumber++ {
				fileSystem := f.fs.Clone(true)
				fileSystem.CrashAt(operationNumber)
				if _, err := Open(newOptions(fileSystem)); err == nil {
					break
				}
				fileSystem.Crash(newRandom(operationNumber))
				s := mustOpen(t, newOptions(fileSystem))
				if expected.requireEqual(t, s); s.GetIntactIncarnation() != 0 {
					t.Fatalf("the witness passed after a crash at operation %d of the repair", operationNumber)
				}
			}
			// With several goroutines, the log is read while the segments load.
			concurrent := newOptions(f.fs.Clone(true))
			concurrent.Parallelism = 4
			expected.requireEqual(t, mustOpen(t, concurrent))
			s := f.restart(t)
			if !errors.Is(s.GetDamage(), ErrDamaged) || s.GetIntactIncarnation() != 0 {
				t.Fatalf("damage %v and incarnation %d, expected ErrDamaged and 0", s.GetDamage(), s.GetIntactIncarnation())
			}
			expected.requireEqual(t, s)
			if s = f.restart(t); s.GetDamage() != nil || s.GetIntactIncarnation() != 0 {
				t.Fatalf("second Open: damage %v and incarnation %d, expected none and 0", s.GetDamage(), s.GetIntactIncarnation())
			}
			batches := history{expected}
			batches.commitBatches(t, s, newRandom(2), 3)
			batches.getLast().requireEqual(t, f.restart(t))
		})
	}
}

func TestDeletingAnySubsetOfFilesFailsTheWitness(t *testing.T) {
	f := newServedStore(t)
	paths := listDataFiles(t, f.fs, "/data")
	for subset := 1; subset < 1<<len(paths); subset++ {
		fileSystem := f.fs.Clone(true)
		for index, filePath := range paths {
			if subset>>index&1 == 1 {
				requireNoError(t, fileSystem.Remove(filePath))
			}
		}
		s := mustOpen(t, newOptions(fileSystem))
		if requireEarlierState(t, s, f.batches); s.GetIntactIncarnation() != 0 {
			t.Fatalf("the witness passed without subset %b of %q", subset, paths)
		}
	}
}

// A plain copy of a live directory takes each file from a different moment, or misses it.
func TestMixedCopyIsAnEarlierStateOrReportedDamage(t *testing.T) {
	var moments []*memfs.FS
	var batches history
	for operationNumber, isFinished := 1, false; !isFinished; operationNumber++ {
		fileSystem := memfs.New()
		fileSystem.CrashAt(operationNumber)
		var err error
		batches, _, err = runWorkload(t, newOptions(fileSystem), history{{}}, newRandom(1))
		moments, isFinished = append(moments, fileSystem.Clone(true)), err == nil
	}
	damagedCount := 0
	for seed := range 1000 {
		random, mixed := newRandom(seed), moments[len(moments)-1].Clone(true)
		mixed.RemoveAll("/data")
		requireNoError(t, mixed.MkdirAll("/data"))
		first := random.IntN(len(moments))
		candidates := moments[first:min(first+1+random.IntN(60), len(moments))]
		for range 3 {
			source := candidates[random.IntN(len(candidates))]
			for _, filePath := range listDataFiles(t, source, "/data") {
				if random.IntN(3) > 0 {
					requireNoError(t, vfs.WriteFile(mixed, filePath, mustReadFile(t, source, filePath)))
				}
			}
		}
		s := mustOpen(t, newOptions(mixed))
		requireEarlierState(t, s, batches)
		if s.GetDamage() != nil {
			damagedCount++
		}
		if s.GetIntactIncarnation() != 0 && (s.GetDamage() != nil || s.Position() != batches.getLast().position) {
			t.Fatalf("seed %d: the witness passed at position %d with damage %v", seed, s.Position(), s.GetDamage())
		}
	}
	if damagedCount == 0 || damagedCount == 1000 {
		t.Fatalf("%d of 1000 copies were damaged, expected both kinds", damagedCount)
	}
}

func TestSegmentOfADivergedCopyIsDropped(t *testing.T) {
	const segmentPath = "/data/segment-00000000"
	f := newServedStore(t)
	diverged := f.fs.Clone(true)
	other := mustOpen(t, newOptions(diverged))
	for index, s := range []*Store{f.store, other} {
		s.Put(1, computeMintedState(coin.ID(index)))
		mustFlush(t, s)
	}
	requireNoError(t, other.Checkpoint(t.Context()))
	requireNoError(t, vfs.WriteFile(f.fs, segmentPath, mustReadFile(t, diverged, segmentPath)))
	if s := f.restart(t); s.Position() != other.Position() || s.GetDamage() == nil || s.Get(1).HasNumber {
		t.Fatalf("damage %v and coin %+v, expected the segment to be dropped", s.GetDamage(), s.Get(1))
	}
}

func TestRefusedDirectoryIsUnchanged(t *testing.T) {
	setVersion := func(filePath string) func(*testing.T, *servedStore) {
		return func(t *testing.T, f *servedStore) {
			content := mustReadFile(t, f.fs, filePath)
			content[len(manifestMagic)]++
			requireNoError(t, vfs.WriteFile(f.fs, filePath, finishEnvelope(content[:len(content)-checksumSize])))
		}
	}
	tests := map[string]struct {
		change   func(*testing.T, *servedStore)
		expected error
	}{
		"other fleet":    {func(_ *testing.T, f *servedStore) { f.options.Fleet[0]++ }, ErrWrongIdentity},
		"other server":   {func(_ *testing.T, f *servedStore) { f.options.Server++ }, ErrWrongIdentity},
		"locked":         {func(t *testing.T, f *servedStore) { f.restart(t) }, vfs.ErrLocked},
		"newer manifest": {setVersion("/data/manifest"), ErrUnsupportedVersion},
		"newer segment":  {setVersion("/data/segment-00000001"), ErrUnsupportedVersion},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			f := newServedStore(t)
			requireNoError(t, f.store.Close())
			test.change(t, f)
			before := dumpDirectory(t, f.fs, "/data")
			if _, err := Open(f.options); !errors.Is(err, test.expected) {
				t.Fatalf("error %v, expected %v", err, test.expected)
			}
			if !bytes.Equal(dumpDirectory(t, f.fs, "/data"), before) {
				t.Fatal("Open changed the directory that it refused")
			}
		})
	}
}
