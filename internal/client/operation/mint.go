package operation

import (
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// NeedsID reports whether c belongs to a mint that has lost its ID to another, and has no other yet.
func (c Coin) NeedsID() bool { return c.HasLostRace && c.Status == StatusOpen }

// ListLostValues returns the value of each offer that [Call.Supply] expects in StateNeedsIDs, and nil for a new mint.
func (c *Call) ListLostValues() (values []coin.Value) {
	for _, item := range c.result.Coins {
		if item.NeedsID() {
			values = append(values, item.Value)
		}
	}
	return values
}

// mayReplaceIDs reports whether c is a mint whose result lacks nothing but the replacements of lost IDs.
func (c *Call) mayReplaceIDs() bool {
	isVoting := func(item Coin) bool { return item.Status == StatusOpen && !item.HasLostRace }
	return c.request.Kind == KindMint && c.result.HasPendingCoins() && !slices.ContainsFunc(c.result.Coins, isVoting)
}

// requestIDs asks the driver for the replacements of the lost IDs. After a gap the wallet may have forgotten
// that it has replaced them, so they end as gone.
func (c *Call) requestIDs() State {
	if c.reported[0].RestoreID != c.machine.client.GetGap().RestoreID {
		return c.commit([]Change{{ID: c.result.ID, EndsLostCoins: true}}, (*Call).readOutcomes)
	}
	c.request.Offers, c.next = nil, (*Call).replaceIDs
	return StateNeedsIDs
}

// replaceIDs stores the supplied offers atomically with their intents, in place of the lost coins.
// Without offers, or if the client admits none, those coins stay pending.
func (c *Call) replaceIDs() State {
	offers, isStored := c.request.Offers, false
	if len(offers) == 0 {
		return c.continueWith((*Call).report)
	}
	c.machine.client.RunLocked(func(locked client.Locked) {
		if locked.GetRestoreID() != c.reported[0].RestoreID {
			offers = nil // A gap has begun since requestIDs.
		}
		c.machine.replacedID = c.result.ID
		c.cancelWait = locked.Receive(offers, c.request.Key, c.timeout, c.handleOutcomes)
		isStored, c.machine.replacedID = c.machine.replacedID == 0, 0
	})
	c.next = func(c *Call) State {
		if _, err := c.endWait(true); err != nil {
			return c.commit(nil, func(c *Call) State { return c.finish(err) })
		}
		if !isStored {
			return c.continueWith((*Call).report)
		}
		return c.commit(nil, (*Call).readOutcomes)
	}
	return StateAwaitsServers
}

// addReplacements makes change, which has the intents of replaceIDs, replace the lost coins of operation id.
func (change *Change) addReplacements(id uint64) {
	change.ID = id
	for index := range change.Entries {
		if entry := &change.Entries[index]; entry.Kind == client.EntryIntent {
			change.Replacements = append(change.Replacements, Coin{Version: entry.Version, Value: entry.Value})
		}
	}
}

// updateLostCoins applies the Replacements and EndsLostCoins of change to record.
func (t *Tracker) updateLostCoins(record *Record, change *Change) {
	replacements := change.Replacements
	for index := range record.Coins {
		switch item := &record.Coins[index]; {
		case !item.NeedsID():
		case len(replacements) > 0:
			*item, replacements = replacements[0], replacements[1:]
			t.trackCoin(record, index)
		case change.EndsLostCoins:
			item.Status = StatusGone
			record.StatusCounts[StatusOpen]--
			record.StatusCounts[StatusGone]++
		}
	}
}
