package ledger

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// coinIndex orders the held coins by ID, so that a page does not sort the whole
// wallet under the wallet's lock. The first listing builds it.
type coinIndex struct {
	// sorted and added together contain every held coin, among coins that have left.
	sorted, added []coin.ID
}

// indexCoin records that id is held. It drops an index that no listing has merged for long.
func (l *Ledger) indexCoin(id coin.ID) {
	if l.index == nil {
		return
	}
	if l.index.added = append(l.index.added, id); len(l.index.added) > len(l.index.sorted) {
		l.index = nil
	}
}

// getSortedIDs returns an ascending superset of the held coins, valid until the next change.
func (l *Ledger) getSortedIDs() []coin.ID {
	if l.index == nil || len(l.index.sorted) > 2*len(l.holdings) {
		l.index = &coinIndex{added: listKeys(l.holdings)}
	}
	if older, added := l.index.sorted, l.index.added; len(added) > 0 {
		slices.Sort(added)
		merged := make([]coin.ID, 0, len(older)+len(added))
		for _, id := range added {
			count, _ := slices.BinarySearch(older, id)
			merged, older = append(append(merged, older[:count]...), id), older[count:]
		}
		l.index = &coinIndex{sorted: slices.Compact(append(merged, older...))}
	}
	return l.index.sorted
}

// listCandidates returns an ascending superset of the held coins in states.
func (l *Ledger) listCandidates(states []HoldingState) []coin.ID {
	switch {
	case slices.Contains(states, StateOwned), slices.Contains(states, StateRotating) && l.rotatingCount > 0:
		return l.getSortedIDs()
	case !slices.Contains(states, StateSent):
		return nil
	case len(l.sent) > len(l.holdings)/16: // Skipping the other coins costs less than sorting these.
		return l.getSortedIDs()
	}
	return slices.Sorted(slices.Values(listKeys(l.sent)))
}

// ListHoldings returns, ascending, the coins in states with an ID of at least from.
// It stops after limit of them, unless limit is 0, and then returns the from of the next
// page, or 0 after the last page. Holdings with one ID share a page, even beyond limit.
func (l *Ledger) ListHoldings(from coin.ID, limit int, states ...HoldingState) (page []Holding, next coin.ID) {
	candidates := l.listCandidates(states)
	start, _ := slices.BinarySearch(candidates, from)
	for _, id := range candidates[start:] {
		if limit > 0 && len(page) > limit {
			break
		}
		if held, ok := l.holdings[id]; ok && slices.Contains(states, held.getState()) {
			page = append(page, l.describe(coin.Version{Coin: id, Generation: held.generation}))
		}
	}
	if slices.Contains(states, StateIncoming) {
		for version, intent := range l.intents {
			if l.isIncoming(version) && version.Coin >= from {
				page = append(page, Holding{Version: version, Value: intent.Value, State: StateIncoming})
			}
		}
		slices.SortFunc(page, func(a, b Holding) int { return CompareVersions(a.Version, b.Version) })
	}
	for end := limit; end > 0 && end < len(page); end++ {
		if page[end].Coin != page[end-1].Coin {
			return page[:end], page[end].Coin
		}
	}
	return page, 0
}
