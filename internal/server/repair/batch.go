package repair

import (
	"math/bits"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// batch is one check of many fixes.
type batch struct {
	id     uint64
	sentAt time.Duration

	entries []batchEntry
	// coins is in the order of wire.TicketCheck.
	coins []checkedCoin
	// waiting holds the issuers that have not answered, until the batch ends.
	waiting, answered quorum.Set
	verdicts          [coin.MaxServers]verdict
}

// batchEntry is one Fix of a batch. fix is nil once it is decided.
type batchEntry struct {
	fix     *Fix
	issuers quorum.Set
}

// checkedCoin is coin coinIndex of entry entryIndex, about which the issuers of ticketed are asked.
type checkedCoin struct {
	version               coin.Version
	ticketed              quorum.Set
	entryIndex, coinIndex uint16
}

// batchBuilder holds the scratch space of buildBatch.
type batchBuilder struct {
	unsorted        []checkedCoin
	keys, spareKeys []uint64
}

// buildBatch returns a batch of as many of fixes as fit.
func (s *batchBuilder) buildBatch(fixes []*Fix, now time.Duration) *batch {
	b, coinCount := &batch{sentAt: now}, 0
	for _, fix := range fixes {
		if coinCount+len(fix.coins) > wire.MaxCheckedCoins {
			break
		}
		b.entries, b.waiting, coinCount = append(b.entries, batchEntry{fix, fix.issuers}), b.waiting|fix.issuers, coinCount+len(fix.coins)
	}
	unsorted, keys := s.unsorted[:0], s.keys[:0]
	for entryIndex, entry := range b.entries {
		for coinIndex := range entry.fix.coins {
			claimed := &entry.fix.coins[coinIndex]
			version := coin.Version{Coin: claimed.id, Generation: claimed.record.Generation}
			keys = append(keys, buildSortKey(version, len(unsorted)))
			unsorted = append(unsorted, checkedCoin{version, claimed.ticketed, uint16(entryIndex), uint16(coinIndex)})
		}
	}
	s.unsorted, s.keys = unsorted, keys
	s.sortKeys()
	b.coins = make([]checkedCoin, coinCount)
	for index, key := range s.keys {
		b.coins[index] = unsorted[key%wire.MaxCheckedCoins]
	}
	return b
}

// sortKeys radix-sorts s.keys, whose indexes ascend. With slices.Sort, buildBatch takes three times as long.
func (s *batchBuilder) sortKeys() {
	var varyingBits uint64
	for _, key := range s.keys {
		varyingBits |= key ^ s.keys[0]
	}
	s.spareKeys = slices.Grow(s.spareKeys[:0], len(s.keys))[:len(s.keys)]
	for varyingBits &^= wire.MaxCheckedCoins - 1; varyingBits != 0; {
		shift := bits.TrailingZeros64(varyingBits)
		sortByByte(s.spareKeys, s.keys, shift)
		s.keys, s.spareKeys, varyingBits = s.spareKeys, s.keys, varyingBits&^(0xff<<shift)
	}
}

// sortByByte copies keys to sorted, in the stable order of their eight bits from bit shift on.
func sortByByte(sorted, keys []uint64, shift int) {
	var offsets [256]int
	for _, key := range keys {
		offsets[byte(key>>shift)]++
	}
	start := 0
	for digit, count := range &offsets {
		offsets[digit], start = start, start+count
	}
	for _, key := range keys {
		offset := &offsets[byte(key>>shift)]
		sorted[*offset] = key
		*offset++
	}
}

// buildSortKey returns an integer that ends with index, and sorts like wire.GetCheckOrder up to
// maxSortedGeneration. Later generations are out of order, which only lengthens their encoding.
func buildSortKey(version coin.Version, index int) uint64 {
	const maxSortedGeneration = 1<<32/wire.MaxCheckedCoins - 1
	version.Generation = min(version.Generation, maxSortedGeneration)
	return wire.GetCheckOrder(version)*wire.MaxCheckedCoins + uint64(index)
}

// listChecks sets each element of checks to the coins about which that issuer is asked.
func (b *batch) listChecks(checks *[coin.MaxServers][]coin.Version) {
	for issuer := range checks {
		checks[issuer] = checks[issuer][:0]
	}
	for _, checked := range b.coins {
		for issuer := range checked.ticketed.Members() {
			checks[issuer] = append(checks[issuer], checked.version)
		}
	}
}

// markRefusals marks the coins at the ascending indexes refused of the check that issuer received.
func (b *batch) markRefusals(issuer coin.ServerIndex, refused []uint16) {
	for index, askedCount := 0, 0; index < len(b.coins) && len(refused) > 0; index++ {
		// The issuer was asked about a random half of the coins, so a branch on each would be mispredicted.
		checked := &b.coins[index]
		askedCount += int(checked.ticketed >> issuer & 1)
		if askedCount <= int(refused[0]) {
			continue
		}
		refused = refused[1:]
		if fix := b.entries[checked.entryIndex].fix; fix != nil {
			claimed := &fix.coins[checked.coinIndex]
			claimed.refused = claimed.refused.With(issuer)
		}
	}
}
