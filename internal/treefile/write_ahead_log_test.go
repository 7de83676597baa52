package treefile

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

// openWithLog opens a file that gets a ring from 32 pages on.
func openWithLog(t *testing.T, fileSystem vfs.FS) *File {
	t.Helper()
	file := openFile(t, fileSystem)
	file.minLogSlotCount = 4
	return file
}

// createWithLog returns a file with branches below its root, a ring of at least 16 slots, and no record.
func createWithLog(t *testing.T, random *rand.Rand) (*memfs.FS, *File, model) {
	fileSystem, _ := createFile(t)
	file, expected := openWithLog(t, fileSystem), model{}
	for file.current.log.SlotCount < 16 || file.computeLogSlotCount(file.current) > file.current.log.SlotCount {
		commitChanges(t, file, expected, random, 20)
		requireSuccess(t, file.finishCheckpoints())
	}
	return fileSystem, file, expected
}

func commitChanges(t *testing.T, file *File, expected model, random *rand.Rand, changeCount int) {
	t.Helper()
	requireSuccess(t, file.Update(func(rows *Transaction) error {
		return changeRows(rows, expected, random, changeCount, 0.1)
	}))
}

func commitRow(t *testing.T, file *File, expected model, key, value string) {
	t.Helper()
	expected[key] = value
	requireSuccess(t, file.Update(func(rows *Transaction) error { return rows.Put([]byte(key), []byte(value)) }))
}

func requireRows(t *testing.T, file *File, expected model) {
	t.Helper()
	if actual, err := viewRows(file, partitions); err != nil || !maps.Equal(actual, expected) {
		t.Fatalf("%d rows with error %v, expected the %d of the model", len(actual), err, len(expected))
	}
	listed := model{}
	err := file.View(func(rows *Transaction) error {
		for key, value := range rows.ListAllRows() {
			listed[string(key)] = string(value)
		}
		return nil
	})
	if err != nil || !maps.Equal(listed, expected) {
		t.Fatalf("ListAllRows has %d rows with error %v, expected the %d of the model", len(listed), err, len(expected))
	}
}

// zeroPages returns a file system with content, in which the pages at offsets are zero.
func zeroPages(t *testing.T, content []byte, offsets ...int64) *memfs.FS {
	fileSystem, content := memfs.New(), slices.Clone(content)
	for _, offset := range offsets {
		clear(content[offset:][:PageSize])
	}
	requireSuccess(t, vfs.WriteFile(fileSystem, testPath, content))
	return fileSystem
}

func TestLoggedTransactionsMatchAMap(t *testing.T) {
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem, file, expected := createWithLog(t, random)
		for step := range 200 {
			requireSuccess(t, file.Update(func(rows *Transaction) error {
				rows.SetSequence(uint64(step))
				for range 3 {
					changed, result := maps.Clone(expected), []error{nil, nil, errAborted}[random.IntN(3)]
					_ = rows.RunAtomically(func() error {
						requireSuccess(t, changeRows(rows, changed, random, random.IntN(1<<random.IntN(7)), 0.4))
						return result
					})
					if result == nil {
						expected = changed
					}
					requireRandomReads(t, rows, expected, random)
				}
				return nil
			}))
			switch step % 40 {
			case 19:
				requireSuccess(t, file.Close())
				file = openWithLog(t, fileSystem)
			case 39:
				requireSuccess(t, file.collectCheckpoint(true))
				fileSystem.Kill()
				file = openWithLog(t, fileSystem)
			}
			requireRows(t, file, expected)
			if _, head := file.getState(); head.sequence != uint64(step) {
				t.Fatalf("sequence is %d, expected %d", head.sequence, step)
			}
		}
		if log := file.current.log; log.Start < 2*uint64(log.SlotCount) {
			t.Errorf("the log starts at %d, expected two passes over its %d slots", log.Start, log.SlotCount)
		}
	}
}

func TestCrashKeepsEveryLoggedCommitAndNoPartOfAnother(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	fileSystem, file, acknowledged := createWithLog(t, random)
	outcomeCounts, checkpointCrashCount := map[bool]int{}, 0
	for step := range 400 {
		fileSystem.CrashAt(1 + random.IntN(40))
		attempted, updateErr := acknowledged, error(nil)
		for updateErr == nil && !fileSystem.IsCrashed() {
			acknowledged, attempted = attempted, maps.Clone(attempted)
			updateErr = file.Update(func(rows *Transaction) error { return changeRows(rows, attempted, random, 3, 0.6) })
			if file.collectCheckpoint(true) != nil {
				checkpointCrashCount++
			}
		}
		if step%3 == 0 {
			// What a restarted process has shown must survive a later power loss.
			fileSystem.Kill()
			shown, err := viewRows(openFile(t, fileSystem), partitions)
			if err != nil || !maps.Equal(shown, attempted) && (updateErr == nil || !maps.Equal(shown, acknowledged)) {
				t.Fatalf("step %d: %d rows with error %v after a kill, expected a whole commit", step, len(shown), err)
			}
			attempted, updateErr = shown, nil
		}
		fileSystem.Crash(random)
		file = openWithLog(t, fileSystem)
		actual, err := viewRows(file, partitions)
		if err != nil || !maps.Equal(actual, attempted) && (updateErr == nil || !maps.Equal(actual, acknowledged)) {
			t.Fatalf("step %d: %d rows with error %v after %v, expected a whole commit",
				step, len(actual), err, updateErr)
		}
		if updateErr != nil && !maps.Equal(attempted, acknowledged) {
			outcomeCounts[maps.Equal(actual, attempted)]++
		}
		acknowledged = actual
	}
	if outcomeCounts[true] < 5 || outcomeCounts[false] < 5 || checkpointCrashCount < 5 {
		t.Errorf("interrupted commits by survival are %v, and %d checkpoints were interrupted; expected 5 of each",
			outcomeCounts, checkpointCrashCount)
	}
}

func TestLoggedCommitHasOneSyncAndWritesNoNode(t *testing.T) {
	fileSystem, file, expected := createWithLog(t, rand.New(rand.NewPCG(2, 0)))
	var operations []memfs.Operation
	fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		operations = append(operations, operation)
		return nil
	})
	commitRow(t, file, expected, "a", "value")
	if !slices.Equal(operations, []memfs.Operation{memfs.OperationWrite, memfs.OperationSync, memfs.OperationWrite}) {
		t.Errorf("operations are %v, expected the record, one sync and the end marker", operations)
	}
}

func TestRecordOfAFailedSyncIsNotReadFromThePageCache(t *testing.T) {
	fileSystem, file, expected := createWithLog(t, rand.New(rand.NewPCG(3, 0)))
	fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		return map[memfs.Operation]error{memfs.OperationSync: errAborted}[operation]
	})
	err := file.Update(func(rows *Transaction) error { return rows.Put([]byte("a"), nil) })
	if !errors.Is(err, errAborted) {
		t.Fatalf("error %v, expected that of the sync", err)
	}
	fileSystem.SetHook(nil)
	fileSystem.Kill()
	requireRows(t, openFile(t, fileSystem), expected)
}

func TestLogSurvivesOneCopyOfEachPageAndReportsTheLossOfBoth(t *testing.T) {
	fileSystem, file, expected := createWithLog(t, rand.New(rand.NewPCG(4, 0)))
	log := file.current.log
	commitRow(t, file, expected, "a", strings.Repeat("1", PageSize))
	commitRow(t, file, expected, "b", "2")
	original := readContent(t, fileSystem)
	for position := log.Start; position < log.Start+3; position++ {
		offset := log.getSlotOffset(position)
		for _, copyOffset := range []int64{offset, offset + PageSize} {
			damaged := zeroPages(t, original, copyOffset)
			requireRows(t, openFile(t, damaged), expected)
			if !slices.Equal(readContent(t, damaged), original) {
				t.Errorf("the copy at byte %d was not repaired", copyOffset)
			}
		}
		_, err := Open(zeroPages(t, original, offset, offset+PageSize), testPath)
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("error is %v without position %d, expected ErrDamaged", err, position)
		}
	}
}

func TestChangesOfADamagedLeafAreKeptUntilItIsReadable(t *testing.T) {
	fileSystem, file, expected := createWithLog(t, rand.New(rand.NewPCG(5, 0)))
	leaf := listLinks(t, file, file.current.root, file.current.Height, 0)[0]
	original, offset := readContent(t, fileSystem), int64(leaf.storedChild.page)*PageSize
	fileSystem = zeroPages(t, original, offset)
	file = openWithLog(t, fileSystem)
	commitRow(t, file, expected, string(leaf.key), "kept")
	commitRow(t, file, expected, "d", "applied")
	requireSuccess(t, file.Close())

	file = openWithLog(t, fileSystem)
	salvaged := model{}
	requireSuccess(t, file.View(func(rows *Transaction) error {
		_, err := rows.Salvage([]byte("a"), []byte("a\xFF"), func(key, value []byte, _ bool) {
			salvaged[string(key)] = string(value)
		})
		return err
	}))
	if salvaged[string(leaf.key)] != "kept" || len(slices.Collect(file.head.layers[layerRemainder].listChanges())) != 1 {
		t.Fatalf("salvaged value is %.8q, expected the one row of the remainder", salvaged[string(leaf.key)])
	}
	if _, err := viewRows(file, "a"); !errors.Is(err, ErrDamaged) {
		t.Fatalf("error of the read is %v, expected ErrDamaged", err)
	}
	err := file.Update(func(rows *Transaction) error { return rows.Put(leaf.key, nil) })
	if !errors.Is(err, ErrDamaged) {
		t.Fatalf("error of a further Put is %v, expected ErrDamaged", err)
	}
	_, err = file.file.WriteAt(original[offset:][:PageSize], offset)
	requireSuccess(t, err)
	commitRow(t, file, expected, "d", "again")
	requireSuccess(t, file.Close())
	file = openWithLog(t, fileSystem)
	requireRows(t, file, expected)
	if count := file.current.log.RemainderPageCount; count != 0 {
		t.Errorf("the remainder has %d pages, expected 0", count)
	}
}

func TestLoggedPartitionAfterADamagedBranchIsReadable(t *testing.T) {
	fileSystem, file, _ := createWithLog(t, rand.New(rand.NewPCG(6, 0)))
	lastBranch := file.current.root.entries[len(file.current.root.entries)-1].storedChild
	fileSystem = zeroPages(t, readContent(t, fileSystem), int64(lastBranch.page)*PageSize)
	file, expected := openWithLog(t, fileSystem), model{}
	requireSuccess(t, file.Update(func(rows *Transaction) error { return rows.StartPartition([]byte("e"), nil) }))
	commitRow(t, file, expected, "e", "first")
	commitRow(t, file, expected, "e2", "second")
	for range 2 {
		if actual, err := viewRows(file, "e"); err != nil || !maps.Equal(actual, expected) {
			t.Fatalf("rows are %v with error %v, expected %v", actual, err, expected)
		}
		requireSuccess(t, file.Close())
		file = openWithLog(t, fileSystem)
	}
}

func TestReadersSeeOneCommitDuringCheckpoints(t *testing.T) {
	_, file, _ := createWithLog(t, rand.New(rand.NewPCG(7, 0)))
	var isDone atomic.Bool
	var readers sync.WaitGroup
	readers.Go(func() {
		for !isDone.Load() {
			var first, last string
			err := file.View(func(rows *Transaction) error {
				first, last = readRows(rows, "a")["a"], string(rows.Get([]byte("d")))
				return nil
			})
			if err != nil || first != last {
				t.Errorf("values are %q and %q with error %v, expected those of one commit", first, last, err)
			}
		}
	})
	for count := range 300 {
		value := []byte{byte(count)}
		requireSuccess(t, file.Update(func(rows *Transaction) error {
			return errors.Join(rows.Put([]byte("a"), value), rows.Put([]byte("d"), value))
		}))
	}
	isDone.Store(true)
	readers.Wait()
	requireSuccess(t, file.Close())
}

func TestCommitLogCountsTheLoggedCommits(t *testing.T) {
	fileSystem, file, expected := createWithLog(t, rand.New(rand.NewPCG(8, 0)))
	rollbackCount := 0
	openCommitLog := func() {
		requireSuccess(t, file.OpenCommitLog(fileSystem, func(*Transaction, TagCounts) error {
			rollbackCount++
			return nil
		}))
	}
	openCommitLog()
	commitRow(t, file, expected, "a", "1")
	older := readContent(t, fileSystem)
	commitRow(t, file, expected, "a", "2")
	for expectedCount, content := range [][]byte{readContent(t, fileSystem), older} {
		fileSystem.Kill()
		requireSuccess(t, vfs.WriteFile(fileSystem, testPath, content))
		file = openWithLog(t, fileSystem)
		openCommitLog()
		if rollbackCount != expectedCount {
			t.Errorf("%d rollbacks, expected %d", rollbackCount, expectedCount)
		}
	}
}

func TestParallelWritersReadTheirOwnChangesAndUndoOnlyThose(t *testing.T) {
	fileSystem, file, expected := createWithLog(t, rand.New(rand.NewPCG(9, 0)))
	requireSuccess(t, file.OpenCommitLog(fileSystem, nil))
	expected["a"], expected["b"], expected["d"] = "ab", "bb", "db"
	requireSuccess(t, file.Update(func(rows *Transaction) error {
		return rows.RunInParallel(len(partitions), 3, func(fork *Transaction, index int) error {
			key := []byte{partitions[index]}
			_ = fork.RunAtomically(func() error {
				fork.AddTag(ComputeTag(key))
				err := errors.Join(fork.Put(key, key), fork.Put(key, append(fork.Get(key), 'b')))
				return cmp.Or(err, map[byte]error{'c': errAborted}[key[0]])
			})
			return nil
		})
	}))
	fileSystem.Kill()
	file = openFile(t, fileSystem)
	requireRows(t, file, expected)
	requireSuccess(t, file.OpenCommitLog(fileSystem, nil))
	if tags, err := file.ListTags(); err != nil || len(tags) != 3 || tags[ComputeTag([]byte("c"))] != 0 {
		t.Errorf("%d tags with error %v, expected those of the 3 writers that succeeded", len(tags), err)
	}
}

func TestPagesOfTwoInterruptedAppendsMakeNoRecord(t *testing.T) {
	fileSystem, file, expected := createWithLog(t, rand.New(rand.NewPCG(10, 0)))
	log, original := file.current.log, readContent(t, fileSystem)
	mixed := slices.Clone(original)
	for index, digit := range []string{"1", "2"} {
		attempt := zeroPages(t, original)
		commitRow(t, openWithLog(t, attempt), model{}, "a", strings.Repeat(digit, PageSize))
		offset := log.getSlotOffset(log.Start + uint64(index))
		copy(mixed[offset:], readContent(t, attempt)[offset:][:logSlotSize])
	}
	fileSystem = zeroPages(t, mixed)
	requireRows(t, openFile(t, fileSystem), expected)
	firstSlot := readContent(t, fileSystem)[log.getSlotOffset(log.Start):][:logSlotSize]
	if slices.Max(firstSlot) != 0 {
		t.Error("the first slot of the interrupted record is not erased")
	}
}

// zeroSlots returns a file system with content, in which count slots of log are zero from position on.
func zeroSlots(t *testing.T, content []byte, log *logExtent, position uint64, count int) *memfs.FS {
	var offsets []int64
	for index := range uint64(count) {
		offsets = append(offsets, log.getSlotOffset(position+index), log.getSlotOffset(position+index)+PageSize)
	}
	return zeroPages(t, content, offsets...)
}

func TestCommitsAfterALostRecordOfAnyLengthAreSalvaged(t *testing.T) {
	const longPageCount = lookAheadSlotCount + 8
	fileSystem, _ := createFile(t)
	file := openWithLog(t, fileSystem)
	commitRow(t, file, model{}, "d", strings.Repeat("0", 1024*filePagesPerSlot*PageSize))
	requireSuccess(t, file.Update(func(rows *Transaction) error { return rows.Delete([]byte("d")) }))
	log, expected := file.current.log, model{}
	commitRow(t, file, expected, "a", "before")
	commitRow(t, file, model{}, "b", strings.Repeat("1", longPageCount*logPayloadSize))
	commitRow(t, file, expected, "c", "after")
	for _, lostCount := range []int{1, longPageCount} {
		damaged := zeroSlots(t, readContent(t, fileSystem), &log, log.Start+1, lostCount)
		if _, err := Open(damaged, testPath); !errors.Is(err, ErrLostCommit) {
			t.Fatalf("error is %v without %d slots, expected ErrLostCommit", err, lostCount)
		}
		salvaged, err := OpenWithoutLostCommits(damaged, testPath)
		requireSuccess(t, err)
		requireRows(t, salvaged, expected)
		requireSuccess(t, salvaged.Close())
	}
}
