package repair

import (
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

// buildBatch returns a batch of as many of fixes as fit.
func buildBatch(fixes []*Fix, now time.Duration) *batch {
	b, coinCount := &batch{sentAt: now}, 0
	for _, fix := range fixes {
		if coinCount+len(fix.coins) > wire.MaxCheckedCoins {
			break
		}
		b.entries, b.waiting, coinCount = append(b.entries, batchEntry{fix, fix.issuers}), b.waiting|fix.issuers, coinCount+len(fix.coins)
	}
	unsorted, keys := make([]checkedCoin, 0, coinCount), make([]uint64, 0, coinCount)
	for entryIndex, entry := range b.entries {
		for coinIndex := range entry.fix.coins {
			claimed := &entry.fix.coins[coinIndex]
			version := coin.Version{Coin: claimed.id, Generation: claimed.record.Generation}
			keys = append(keys, buildSortKey(version, len(unsorted)))
			unsorted = append(unsorted, checkedCoin{version, claimed.ticketed, uint16(entryIndex), uint16(coinIndex)})
		}
	}
	slices.Sort(keys)
	b.coins = make([]checkedCoin, coinCount)
	for index, key := range keys {
		b.coins[index] = unsorted[key%wire.MaxCheckedCoins]
	}
	return b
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
	for index, checkIndex := 0, uint16(0); index < len(b.coins) && len(refused) > 0; index++ {
		checked := &b.coins[index]
		if !checked.ticketed.Has(issuer) {
			continue
		}
		if refused[0] == checkIndex {
			if refused = refused[1:]; b.entries[checked.entryIndex].fix != nil {
				claimed := &b.entries[checked.entryIndex].fix.coins[checked.coinIndex]
				claimed.refused = claimed.refused.With(issuer)
			}
		}
		checkIndex++
	}
}
