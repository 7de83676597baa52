//go:build unix

package pgstore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/rowstore"
)

const partitionCount, keysPerPartition = 4, 400

// model is the expected content of a store.
type model map[string][]byte

func buildKey(partition, index int) []byte { return fmt.Appendf(nil, "p%03d%04d", partition, index) }

// changeRows makes count random changes to one partition of rows and of m.
func (m model) changeRows(random *rand.Rand, rows rowstore.Rows, partition, count int) (err error) {
	for range count {
		key := buildKey(partition, random.IntN(keysPerPartition))
		if random.IntN(3) == 0 {
			delete(m, string(key))
			err = errors.Join(err, rows.Delete(key))
			continue
		}
		// The sizes include empty values, and some that end a page early.
		size := []int{0, 1, 30, 30, 30, 30, 30, 30, 30, 70_000}[random.IntN(9)+random.IntN(2)*random.IntN(2)]
		m[string(key)] = bytes.Repeat([]byte{byte(random.Uint32())}, size)
		err = errors.Join(err, rows.Put(key, m[string(key)]))
	}
	return err
}

// checkRows compares one random lookup and one random scan of a partition with m.
func (m model) checkRows(random *rand.Rand, rows rowstore.Rows, partition int) error {
	key := buildKey(partition, random.IntN(keysPerPartition))
	value, expected := rows.Get(key), m[string(key)]
	if !bytes.Equal(value, expected) || (value == nil) != (expected == nil) {
		return fmt.Errorf("Get(%s) = %.8x, expected %.8x", key, value, expected)
	}
	first := random.IntN(keysPerPartition)
	limit := min(first+random.IntN(1<<random.IntN(10)), keysPerPartition)
	var expectedRows, actual []Row
	for index := first; index < limit; index++ {
		if value, exists := m[string(buildKey(partition, index))]; exists {
			expectedRows = append(expectedRows, Row{buildKey(partition, index), value})
		}
	}
	scan := rows.Ascend
	if random.IntN(2) == 0 {
		scan = rows.Descend
		slices.Reverse(expectedRows)
	}
	for key, value := range scan(buildKey(partition, first), buildKey(partition, limit)) {
		actual = append(actual, Row{key, value})
	}
	isSame := func(a, b Row) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
	if !slices.EqualFunc(actual, expectedRows, isSame) {
		return fmt.Errorf("the scan of partition %d from %d to %d has %d rows, expected %d with other content",
			partition, first, limit, len(actual), len(expectedRows))
	}
	return nil
}

var errUndone = errors.New("undone by the test")

// commitChanges commits a random transaction on top of previous, and passes the new content to publish first.
func commitChanges(s *Store, seed uint64, previous model, publish func(model)) error {
	return s.Update(func(rows rowstore.Rows) error {
		parts := make([]model, partitionCount)
		err := rows.RunInParallel(partitionCount, int(seed%3), func(rows rowstore.Rows, partition int) error {
			random, part := rand.New(rand.NewPCG(seed, uint64(partition))), maps.Clone(previous)
			prefix := string(buildKey(partition, 0)[:partitionSize])
			maps.DeleteFunc(part, func(key string, _ []byte) bool { return key[:partitionSize] != prefix })
			parts[partition] = part
			err := part.changeRows(random, rows, partition, random.IntN(20))
			undoErr := rows.RunAtomically(func() error {
				return errors.Join(model{}.changeRows(random, rows, partition, 5), errUndone)
			})
			if !errors.Is(undoErr, errUndone) || random.IntN(4) > 0 {
				return err
			}
			return errors.Join(err, part.checkRows(random, rows, partition))
		})
		next := model{}
		for _, part := range parts {
			maps.Copy(next, part)
		}
		rows.SetSequence(rows.Sequence() + 1)
		publish(next)
		return err
	})
}

// Each View must show one commit, although its reads overlap later commits, checkpoints and evictions.
func TestConcurrentViewsAgreeWithAModel(t *testing.T) {
	_, config := createStore(t)
	var modelsBySequence sync.Map
	current, sequence := model{}, uint64(0)
	modelsBySequence.Store(sequence, current)
	for _, size := range []int64{cacheSize, 600_000, 20_000} {
		s := acquireStore(t, config)
		s.cache, s.log.checkpointSize = newCache(size), 100_000
		var readers errgroup.Group
		var isDone atomic.Bool
		for reader := range uint64(3) {
			random := rand.New(rand.NewPCG(uint64(size), reader))
			readers.Go(func() (err error) {
				for !isDone.Load() && err == nil {
					err = s.View(func(rows rowstore.Rows) (err error) {
						expected, _ := modelsBySequence.Load(rows.Sequence())
						for range random.IntN(30) {
							partition := random.IntN(partitionCount)
							err = errors.Join(err, expected.(model).checkRows(random, rows, partition))
						}
						return err
					})
				}
				return err
			})
		}
		var err error
		for index := 0; index < 100 && err == nil; index++ {
			sequence++
			err = commitChanges(s, sequence, current, func(next model) {
				current = next
				modelsBySequence.Store(sequence, next)
			})
		}
		isDone.Store(true)
		requireNoError(t, errors.Join(err, readers.Wait(), s.Close()))
	}
}

func TestViewDoesNotShowLaterChangesOfUncachedRows(t *testing.T) {
	_, config := createStore(t)
	s := acquireStore(t, config)
	requireNoError(t, errors.Join(putValue(s, "part-a", "1"), putValue(s, "part-b", "1"), runCheckpoint(s)))
	requireNoError(t, s.View(func(rows rowstore.Rows) error {
		requireNoError(t, errors.Join(putValue(s, "part-a", "2"), runCheckpoint(s)))
		requireNoError(t, errors.Join(putValue(s, "part-a", "3"), putValue(s, "part-c", "2")))
		requireNoError(t, s.Update(func(rows rowstore.Rows) error { return rows.Delete([]byte("part-b")) }))
		requireNoError(t, runCheckpoint(s))
		content := ""
		for key, value := range rows.Ascend([]byte("part"), []byte("part-z")) {
			content += fmt.Sprintf("%s=%s ", key, value)
		}
		if expected := "part-a=1 part-b=1 "; content != expected {
			t.Errorf("the view has %q, expected %q", content, expected)
		}
		return nil
	}))
	requireValue(t, s, "part-a", "3")
	requireValue(t, s, "part-b", "")
}

func TestPageThatACheckpointHasOvertakenIsNotCached(t *testing.T) {
	_, config := createStore(t)
	s, keys := acquireStore(t, config), keyRange{[]byte("part"), []byte("part-z")}
	requireNoError(t, errors.Join(putValue(s, "part-a", "1"), runCheckpoint(s)))
	partition, _ := s.cache.usePartition(keys.start)
	outdated, read, err := s.fetchPage(s.head.Load().base, pageRequest{keyRange: keys, rowLimit: minPageRows})
	requireNoError(t, errors.Join(err, putValue(s, "part-a", "2"), runCheckpoint(s)))
	s.cachePage(partition, outdated, read)
	requireValue(t, s, "part-a", "2")
}
