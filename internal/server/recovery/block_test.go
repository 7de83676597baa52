package recovery

import (
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/store"
)

func TestDigestCoversKeyAndEveryRecord(t *testing.T) {
	records := store.Records{Generations: []coin.Generation{1, 0, 2}, Tags: []coin.Tag{{1}, {}, {2}}}
	hasher := newKeyedHasher([16]byte{1})
	digest := hasher.computeDigest(&records)
	if newKeyedHasher([16]byte{2}).computeDigest(&records) == digest {
		t.Error("another key gives the same digest")
	}
	generations, tags := records.ViewBytes()
	for _, array := range [][]byte{generations, tags} {
		for index := range array {
			if array[index]++; hasher.computeDigest(&records) == digest {
				t.Errorf("byte %d of %d does not change the digest", index, len(array))
			}
			array[index]--
		}
	}
	records.Generations, records.Tags = append(records.Generations, 0), append(records.Tags, coin.Tag{})
	if hasher.computeDigest(&records) != digest {
		t.Error("an unminted coin at the end changes the digest")
	}
}
