package ledger

import (
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Errors of a selection.
var (
	ErrInsufficientCoins = errors.New("insufficient coins")
	ErrNotOwned          = errors.New("coin is not owned")
)

// maxKeyCandidates bounds the search for a key coin.
const maxKeyCandidates = 32

// SelectHeldCoins returns the held versions of ids, or of all coins if ids is nil.
func (l *Ledger) SelectHeldCoins(ids []coin.ID) ([]coin.Version, error) {
	if ids == nil {
		return l.ListHeldVersions(), nil
	}
	for _, id := range ids {
		if _, ok := l.GetVersion(id); !ok {
			return nil, fmt.Errorf("coin %d: %w", id, ErrNotOwned)
		}
	}
	return l.ListVersions(slices.Clone(ids)), nil
}

// SelectOwnedCoins returns a copy of ids or, if ids is nil, the newest owned coins that are worth count
// and are not restored, reserved or undecided.
func (l *Ledger) SelectOwnedCoins(ids []coin.ID, count int) ([]coin.ID, error) {
	if ids == nil && l.values != nil {
		versions, err := l.SelectAmount(Order{Amount: count})
		return ListIDs(versions), err
	}
	//safeguard:drop send-takes-no-restored-coin
	if err := l.checkNotRestored(ids, count); err != nil {
		return nil, err
	}
	if err := l.checkDecided(ids, count); err != nil {
		return nil, err
	}
	if ids != nil {
		if index := slices.IndexFunc(ids, func(id coin.ID) bool { return !l.IsOwned(id) }); index >= 0 {
			return nil, fmt.Errorf("send coin %d: %w", ids[index], ErrNotOwned)
		}
		if index := slices.IndexFunc(ids, l.IsReserved); index >= 0 {
			return nil, buildReservedCoinError(ids[index])
		}
		return slices.Clone(ids), nil
	}
	if ownedCount := l.GetBalance().Owned; count > ownedCount || count < 1 {
		return nil, fmt.Errorf("send %d coins: %w: %d can be sent", count, ErrInsufficientCoins, ownedCount)
	}
	l.trimOrder()
	selected := make(map[coin.ID]struct{}, count)
	for _, id := range slices.Backward(l.order) {
		if l.IsOwned(id) && !l.IsRestored(id) && !l.IsUndecided(id) {
			if selected[id] = struct{}{}; len(selected) == count {
				break
			}
		}
	}
	return listKeys(selected), nil
}

// ListIDs returns the coin of each of versions.
func ListIDs(versions []coin.Version) []coin.ID {
	ids := make([]coin.ID, len(versions))
	for index, version := range versions {
		ids[index] = version.Coin
	}
	return ids
}

// trimOrder removes from the end of order the coins that are not owned.
func (l *Ledger) trimOrder() {
	for len(l.order) > 0 && !l.IsOwned(l.order[len(l.order)-1]) {
		l.order = l.order[:len(l.order)-1]
	}
}

// SelectKeyCoin returns preferred, if hasPreferred and it is owned, and otherwise one of the oldest owned coins that server
// has confirmed, or false. The oldest coin is the least likely to be missing from a restored snapshot.
func (l *Ledger) SelectKeyCoin(server coin.ServerIndex, preferred coin.ID, hasPreferred bool) (coin.Version, bool) {
	if hasPreferred && l.IsOwned(preferred) {
		return l.GetVersion(preferred)
	}
	for version, unconfirmed := range l.listKeyCandidates {
		if !unconfirmed.Has(server) {
			return version, true
		}
	}
	return coin.Version{}, false
}

// FindKeyedServers returns those of servers for which SelectKeyCoin has a coin without a preferred one.
func (l *Ledger) FindKeyedServers(servers quorum.Set) quorum.Set {
	missing := servers
	for _, unconfirmed := range l.listKeyCandidates {
		if missing &= unconfirmed; missing == 0 {
			break
		}
	}
	return servers &^ missing
}

// listKeyCandidates yields the oldest owned coins, each with its unconfirmed servers.
func (l *Ledger) listKeyCandidates(yield func(coin.Version, quorum.Set) bool) {
	for index := 0; index < min(len(l.order), maxKeyCandidates); {
		id := l.order[index]
		held, isHeld := l.holdings[id]
		switch isOwned := isHeld && held.getState() == StateOwned; {
		case !isOwned && index == 0:
			l.order = l.order[1:]
		case isOwned && !yield(coin.Version{Coin: id, Generation: held.generation}, l.findSuspectServers(id, held)):
			return
		default:
			index++
		}
	}
}
