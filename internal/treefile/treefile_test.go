package treefile

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/filedamage"
	"example.com/lodestone/internal/vfs/memfs"
)

const (
	testPath   = "/tree.db"
	partitions = "abcd"
)

var errAborted = errors.New("aborted")

// model is the expected content of a file whose partition size is 1.
type model map[string]string

func requireSuccess(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func createFile(t *testing.T) (*memfs.FS, *File) {
	fileSystem := memfs.New()
	requireSuccess(t, Create(fileSystem, testPath, 1, func(*File) error { return nil }))
	return fileSystem, openFile(t, fileSystem)
}

func openFile(t *testing.T, fileSystem vfs.FS) *File {
	t.Helper()
	file, err := Open(fileSystem, testPath)
	requireSuccess(t, err)
	return file
}

func readContent(t *testing.T, fileSystem vfs.FS) []byte {
	content, err := vfs.ReadFile(fileSystem, testPath)
	requireSuccess(t, err)
	return content
}

// generateKey returns a long key, so that a few hundred rows need three levels of branches.
func generateKey(random *rand.Rand) string {
	return fmt.Sprintf("%c%03d%s", partitions[random.IntN(len(partitions))], random.IntN(200), strings.Repeat("k", 240))
}

// changeRows makes changeCount random changes to rows and to expected, of which deleteShare are deletions.
func changeRows(rows *Transaction, expected model, random *rand.Rand, changeCount int, deleteShare float64) (err error) {
	for ; changeCount > 0 && err == nil; changeCount-- {
		if key := generateKey(random); random.Float64() < deleteShare {
			delete(expected, key)
			err = rows.Delete([]byte(key))
		} else {
			expected[key] = strings.Repeat(fmt.Sprint(random.IntN(10)), random.IntN(1<<random.IntN(15)))
			err = rows.Put([]byte(key), []byte(expected[key]))
		}
	}
	return err
}

func readRows(rows *Transaction, selectedPartitions string) model {
	actual := model{}
	for _, partition := range []byte(selectedPartitions) {
		for key, value := range rows.Ascend([]byte{partition}, []byte{partition, 0xFF}) {
			actual[string(key)] = string(value)
		}
	}
	return actual
}

func viewRows(file *File, selectedPartitions string) (actual model, err error) {
	err = file.View(func(rows *Transaction) error {
		actual = readRows(rows, selectedPartitions)
		return nil
	})
	return actual, err
}

func requireRandomReads(t *testing.T, rows *Transaction, expected model, random *rand.Rand) {
	start := generateKey(random)
	if value, exists := expected[start]; string(rows.Get([]byte(start))) != value || exists != (rows.Get([]byte(start)) != nil) {
		t.Fatalf("Get of %.4s differs from the model", start)
	}
	end := start[:1] + generateKey(random)[1:]
	expectedKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool { return key < start || key >= end })
	var ascending, descending []string
	for key := range rows.Ascend([]byte(start), []byte(end)) {
		ascending = append(ascending, string(key))
	}
	for key := range rows.Descend([]byte(start), []byte(end)) {
		descending = slices.Insert(descending, 0, string(key))
	}
	if !slices.Equal(ascending, expectedKeys) || !slices.Equal(descending, expectedKeys) {
		t.Fatalf("range %.4s to %.4s has keys %.4s and %.4s, expected %.4s", start, end, ascending, descending, expectedKeys)
	}
}

func TestRandomTransactionsMatchAMap(t *testing.T) {
	heights := map[uint32]bool{}
	for seed := range uint64(4) {
		random, expected := rand.New(rand.NewPCG(seed, 0)), model{}
		fileSystem, file := createFile(t)
		for step := range 60 {
			requireSuccess(t, file.Update(func(rows *Transaction) error {
				for range 4 {
					changed := maps.Clone(expected)
					if rows.RunAtomically(func() error {
						// The tree grows, shrinks to a few rows, and grows again.
						requireSuccess(t, changeRows(rows, changed, random, random.IntN([]int{60, 300, 20}[step/20]), []float64{0.1, 1, 0.5}[step/20]))
						return []error{nil, nil, errAborted}[random.IntN(3)]
					}) == nil {
						expected = changed
					}
					requireRandomReads(t, rows, expected, random)
				}
				return nil
			}))
			if heights[file.current.Height] = true; step%7 == 0 {
				requireSuccess(t, file.Close())
				file = openFile(t, fileSystem)
			}
			if actual, err := viewRows(file, partitions); err != nil || !maps.Equal(actual, expected) {
				t.Fatalf("seed %d, step %d: %d rows with error %v, expected the %d of the model", seed, step, len(actual), err, len(expected))
			}
		}
	}
	if !heights[1] || !heights[3] {
		t.Errorf("heights are %v, expected 1 to 3", heights)
	}
}

func TestCrashKeepsEveryAcknowledgedCommitAndNoPartOfAnother(t *testing.T) {
	random, acknowledged := rand.New(rand.NewPCG(1, 0)), model{}
	fileSystem, file := createFile(t)
	outcomeCounts := map[bool]int{}
	for step := range 1500 {
		attempted := maps.Clone(acknowledged)
		fileSystem.CrashAt(1 + random.IntN(12))
		updateErr := file.Update(func(rows *Transaction) error { return changeRows(rows, attempted, random, 2, 0.7) })
		if step%3 == 0 {
			// What a restarted process has shown must survive a later power loss.
			fileSystem.Kill()
			attempted, updateErr = viewRows(openFile(t, fileSystem), partitions)
			requireSuccess(t, updateErr)
		}
		fileSystem.Crash(random)
		file = openFile(t, fileSystem)
		actual, err := viewRows(file, partitions)
		if err != nil || !maps.Equal(actual, attempted) && (updateErr == nil || !maps.Equal(actual, acknowledged)) {
			t.Fatalf("step %d: %d rows with error %v after update error %v, expected a whole commit", step, len(actual), err, updateErr)
		}
		if updateErr != nil && !maps.Equal(attempted, acknowledged) {
			outcomeCounts[maps.Equal(actual, attempted)]++
		}
		acknowledged = actual
	}
	if outcomeCounts[true] < 10 || outcomeCounts[false] < 10 {
		t.Errorf("interrupted commits by survival are %v, expected at least 10 of each", outcomeCounts)
	}
}

// After a failed sync, Linux keeps the pages readable but marks them clean, so no later sync writes them.
func TestMetaPagesOfAFailedSyncAreNotReadFromThePageCache(t *testing.T) {
	fileSystem, file := createFile(t)
	requireSuccess(t, file.Update(func(rows *Transaction) error { return rows.Put([]byte("a"), []byte("synced")) }))
	syncCount := 0
	fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			if syncCount++; syncCount > 1 {
				return errAborted
			}
		}
		return nil
	})
	if err := file.Update(func(rows *Transaction) error { return rows.Put([]byte("a"), []byte("unsynced")) }); !errors.Is(err, errAborted) {
		t.Fatalf("error %v, expected that of the second sync", err)
	}
	fileSystem.SetHook(nil)
	fileSystem.Kill()
	if actual, err := viewRows(openFile(t, fileSystem), partitions); err != nil || !maps.Equal(actual, model{"a": "synced"}) {
		t.Fatalf("rows %v with error %v, expected the synced commit", actual, err)
	}
}

// checkDamagedFile requires each partition to be whole or refused, also after further commits. It returns the number refused.
func checkDamagedFile(t *testing.T, damage filedamage.Damage, content []byte, expected model) (refusedCount int) {
	fileSystem, random := memfs.New(), rand.New(rand.NewPCG(uint64(damage.Offset), 0))
	requireSuccess(t, vfs.WriteFile(fileSystem, testPath, content))
	file, err := Open(fileSystem, testPath)
	if err != nil {
		if !errors.Is(err, ErrDamaged) || !bytes.Equal(readContent(t, fileSystem), content) {
			t.Fatalf("%v: error %v, expected ErrDamaged and an unchanged file", damage, err)
		}
		return len(partitions)
	}
	for range 3 {
		changed := maps.Clone(expected)
		if file.Update(func(rows *Transaction) error { return changeRows(rows, changed, random, 2, 0.3) }) == nil {
			expected = changed
		}
	}
	for _, partition := range strings.Split(partitions, "") {
		expectedRows := maps.Clone(expected)
		maps.DeleteFunc(expectedRows, func(key, _ string) bool { return key[:1] != partition })
		if actual, err := viewRows(file, partition); errors.Is(err, ErrDamaged) {
			refusedCount++
		} else if err != nil || !maps.Equal(actual, expectedRows) {
			t.Fatalf("%v: partition %s has %d rows with error %v, expected the %d of the model", damage, partition, len(actual), err, len(expectedRows))
		}
	}
	return refusedCount
}

func TestDamageIsRefusedOrHarmlessAndStaysInItsPartition(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(2, 0)), model{}
	fileSystem, file := createFile(t)
	var olderVersions [][]byte
	for _, changeCount := range []int{70, 10, 10, 1, 1, 1, 1} {
		olderVersions = append(olderVersions, readContent(t, fileSystem))
		requireSuccess(t, file.Update(func(rows *Transaction) error { return changeRows(rows, expected, random, changeCount, 0) }))
	}
	original, refusedKinds := readContent(t, fileSystem), map[filedamage.Kind]int{}
	for damage, content := range filedamage.ListCopies(original, olderVersions, 4, 1) {
		maxRefusedCount := map[uint16]int{kindMeta: 0, kindLeaf: 1, kindBranch: len(partitions)}
		limit, isFirstPage := maxRefusedCount[decodePageHeader(original[damage.Offset/PageSize*PageSize:]).kind]
		refusedCount := checkDamagedFile(t, damage, content, expected)
		if isFirstPage && damage.Kind != filedamage.Truncation && damage.Kind != filedamage.StalePagePair && refusedCount > limit {
			t.Fatalf("%v: %d partitions are refused, expected at most %d", damage, refusedCount, limit)
		} else if refusedCount > 0 {
			refusedKinds[damage.Kind]++
		}
	}
	if len(refusedKinds) != 7 || file.current.Height < 2 {
		t.Errorf("refusals are %v at height %d, expected some of each kind, and branches below the root", refusedKinds, file.current.Height)
	}
}

func TestOpenRepairsADamagedMetaPage(t *testing.T) {
	fileSystem, _ := createFile(t)
	original := readContent(t, fileSystem)
	requireSuccess(t, vfs.WriteFile(fileSystem, testPath, slices.Concat(make([]byte, PageSize), original[PageSize:])))
	if openFile(t, fileSystem); !bytes.Equal(readContent(t, fileSystem), original) {
		t.Error("the file differs from the original")
	}
}

func TestPagesAreReusedOnlyAfterTheirLastReader(t *testing.T) {
	fileSystem, file := createFile(t)
	rewriteRow := func() (fileSize int) {
		for index := range 20 {
			requireSuccess(t, file.Update(func(rows *Transaction) error {
				return rows.Put([]byte("a"), fmt.Append(make([]byte, 2*PageSize), index, file.current.CommitCount))
			}))
		}
		return len(readContent(t, fileSystem))
	}
	if firstSize, secondSize := rewriteRow(), rewriteRow(); secondSize != firstSize {
		t.Errorf("the file grew from %d to %d bytes, expected reused pages", firstSize, secondSize)
	}
	requireSuccess(t, file.View(func(rows *Transaction) error {
		expected := readRows(rows, "a")
		if rewriteRow(); !maps.Equal(readRows(rows, "a"), expected) {
			t.Error("later commits changed a running transaction's rows")
		}
		return nil
	}))
}

func TestNoPageUnderADamagedBranchIsReused(t *testing.T) {
	fileSystem, file := createFile(t)
	requireSuccess(t, file.Update(func(rows *Transaction) error { return changeRows(rows, model{}, rand.New(rand.NewPCG(3, 0)), 100, 0) }))
	content := readContent(t, fileSystem)
	content[file.current.root.entries[0].storedChild.page*PageSize] ^= 1
	requireSuccess(t, vfs.WriteFile(fileSystem, testPath, content))
	requireSuccess(t, openFile(t, fileSystem).Update(func(rows *Transaction) error { return rows.Put([]byte("z"), nil) }))
	nodes := content[metaPageCount*PageSize : file.current.RootPage*PageSize]
	if file.current.Height < 2 || !bytes.Contains(readContent(t, fileSystem), nodes) {
		t.Errorf("a commit overwrote earlier pages of a tree of height %d, expected only new pages", file.current.Height)
	}
}

func TestPartitionAfterADamagedBranchSurvivesThatBranchsReturn(t *testing.T) {
	fileSystem, file := createFile(t)
	putRows := func(prefix string, count int) {
		requireSuccess(t, file.Update(func(rows *Transaction) (err error) {
			for index := 0; index < count && err == nil; index++ {
				err = rows.Put(fmt.Appendf(nil, "%s%03d%0240d", prefix, index, 0), make([]byte, PageSize/2))
			}
			return err
		}))
	}
	putRows("a", 14)
	putRows("z", 10)
	branchOffset := file.current.root.entries[len(file.current.root.entries)-1].storedChild.page * PageSize
	flipBit := func() {
		content := readContent(t, fileSystem)
		content[branchOffset] ^= 1
		requireSuccess(t, vfs.WriteFile(fileSystem, testPath, content))
		file = openFile(t, fileSystem)
	}
	flipBit()
	if err := file.Update(func(rows *Transaction) error { return rows.Put([]byte("b"), nil) }); !errors.Is(err, ErrDamaged) {
		t.Fatalf("error of Put is %v, expected ErrDamaged", err)
	}
	requireSuccess(t, file.Update(func(rows *Transaction) error { return rows.StartPartition([]byte("b"), []byte("new")) }))
	flipBit()
	putRows("aa", 5)
	if actual, err := viewRows(file, "ab"); err != nil || len(actual) != 20 || actual["b"] != "new" {
		t.Errorf("%d rows with error %v, expected 19 of partition a and the one of b", len(actual), err)
	}
}
