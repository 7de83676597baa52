package treefile

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// drawTrieKey returns one of few keys, which differ at several levels of the trie and within its leaves.
func drawTrieKey(random *rand.Rand) []byte {
	key := make([]byte, random.IntN(6))
	for index := range key {
		key[index] = [...]byte{0, 0x01, 0x10, 0xff}[random.IntN(4)]
	}
	return key
}

// checkMemtable compares one lookup, one range and the whole of table with expected.
func checkMemtable(table *memtable, expected map[string]string, random *rand.Rand) error {
	start, end := drawTrieKey(random), drawTrieKey(random)
	c, exists := table.findChange(buildPivot(start))
	if value, isExpected := expected[string(start)]; exists != isExpected || string(c.getValue()) != value {
		return fmt.Errorf("key %x has the value %q, expected %q", start, c.getValue(), value)
	}
	var all, inRange, fromStart []change
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		c := buildChange(changePut, []byte(key), []byte(expected[key]))
		all = append(all, c)
		if key >= string(start) {
			fromStart = append(fromStart, c)
		}
		if key >= string(start) && key < string(end) {
			inRange = append(inRange, c)
		}
	}
	for name, lists := range map[string][2][]change{
		"all":        {slices.Collect(table.listChanges()), all},
		"range":      {slices.Collect(table.listRange(start, end)), inRange},
		"open range": {slices.Collect(table.listChangesFrom(start)), fromStart},
	} {
		if !slices.EqualFunc(lists[0], lists[1], func(a, b change) bool { return slices.Equal(a.data, b.data) }) {
			return fmt.Errorf("%s from %x to %x is %v, expected %v", name, start, end, lists[0], lists[1])
		}
	}
	for range table.listChanges() {
		break // The runtime panics if the iterator continues.
	}
	return nil
}

func TestMemtableAndItsEarlierClonesMatchMaps(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		tables, models := []*memtable{newMemtableWithLevels(trieLevelCount * int(min(seed, 1)))}, []map[string]string{{}}
		for step := range 100 {
			// A failed transaction discards its clone, so the next one may start from the table before.
			base := max(len(tables)-1-random.IntN(2), 0)
			table, model := cloneMemtable(tables[base]), maps.Clone(models[base])
			for range random.IntN(12) {
				c := buildChange(changePut, drawTrieKey(random), fmt.Append(nil, step))
				if key := string(c.getKey()); random.IntN(5) == 0 {
					table.deleteChange(c)
					delete(model, key)
				} else if previous := table.putChange(c); string(previous.getValue()) != model[key] {
					t.Fatalf("seed %d: the replaced value is %q, expected %q", seed, previous.getValue(), model[key])
				} else {
					model[key] = string(c.getValue())
				}
			}
			tables, models = append(tables, table), append(models, model)
			for _, index := range []int{len(tables) - 1, base, random.IntN(len(tables))} {
				if err := checkMemtable(tables[index], models[index], random); err != nil {
					t.Fatalf("seed %d, step %d, table %d: %v", seed, step, index, err)
				}
			}
		}
	}
}

// BenchmarkMemtable reads and changes 5 rows of one of a million partitions, and its row in one shared partition.
// A commit has 8 such partitions, and a checkpoint 40,000.
func BenchmarkMemtable(b *testing.B) {
	var table *memtable
	random, value := rand.New(rand.NewPCG(1, 1)), make([]byte, 100)
	for count := uint64(0); b.Loop(); count++ {
		if count%40_000 == 0 {
			table = nil
		}
		if count%8 == 0 {
			table = cloneMemtable(table)
		}
		partition := random.Uint32N(1_000_000)
		for row := range byte(5) {
			key := binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint32(nil, partition), row), count)
			(&layers{layerActive: table}).findChange(key)
			addChange(table, buildChange(changePut, key, value))
		}
		key := binary.BigEndian.AppendUint64([]byte{0xff, 0xff, 0xff, 0xff, 6}, uint64(partition))
		addChange(table, buildChange(changePut, key, value))
	}
}
