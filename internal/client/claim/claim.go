// Package claim checks whether payees have claimed a wallet's sent coins, or its restored ones.
// A single wallet has timers for that. A host has a [Schedule], so that no timer keeps a wallet in memory.
package claim

import (
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/rpc"
)

const (
	// The coins are checked after MinDelay, then at four times the last delay.
	MinDelay = 5 * time.Second
	// With its jitter and the duration of a check, MaxDelay stays within the documented 10 minutes.
	MaxDelay = 6 * time.Minute
	// MaxCheckCount is a number of checks after which the delay is MaxDelay.
	MaxCheckCount = 4
	// MaxPostponement ends the postponement of a check in an overload, which may be the word of one server.
	MaxPostponement = 2 * time.Minute
)

// Kind selects the coins of a check.
type Kind uint8

// The kinds.
const (
	KindSent Kind = iota
	KindRestored
	KindLimit
)

// Observer is an engine.Observer that schedules the checks of its wallet, which then has no timers for them.
type Observer interface {
	// ObserveClaimableCoins runs under the wallet's lock after each send, and after each change while restored
	// coins need checks. It must not block.
	ObserveClaimableCoins(kind Kind)
}

// StatusStore stores the result of a check, and then calls then.
type StatusStore interface {
	StoreStatuses(statuses []check.CoinStatus, then func())
}

// CountCoins returns the number of coins of kind that e must check. An unfinished restore checks the restored ones.
func CountCoins(e *engine.Engine, kind Kind) int {
	switch {
	case kind == KindSent:
		return e.Ledger.CountSent()
	case e.Ledger.IsRestoring():
		return 0
	default:
		return e.Ledger.CountRestored()
	}
}

// CheckCoins checks the coins of kind, stores the result, and calls then. The first
// check of sent coins asks a bare quorum and one spare, since most are claimed by then.
func CheckCoins(c *rpc.Caller, store StatusStore, kind Kind, isFirst bool, isStopped func() bool, then func()) {
	e := c.Engine
	listIDs, servers := e.Ledger.ListRestoredIDs, e.Size.All()
	if kind == KindSent {
		listIDs = e.Ledger.ListSentIDs
	}
	if kind == KindSent && isFirst && c.Serving.Len() > e.Size.Quorum() {
		servers = c.ChooseKeyedServers(e.Size.Quorum() + 1)
	}
	k := check.New(c, e.Ledger.ListVersions(listIDs()), isStopped, func(statuses []check.CoinStatus) {
		store.StoreStatuses(statuses, then)
	})
	k.Servers, k.Via, k.TrustsMemos = servers, c.ChooseRelay(0), kind == KindRestored
	k.Advance()
}

// CheckSentCoinsThrough is CheckCoins for the first check of sent coins, in a request that source shares between
// wallets. The wallet has at most check.MaxSharedCoins of them.
func CheckSentCoinsThrough(source check.ReportSource, c *rpc.Caller, store StatusStore, isStopped func() bool,
	then func(),
) {
	e := c.Engine
	versions := e.Ledger.ListVersions(e.Ledger.ListSentIDs())
	k := check.New(c, versions, isStopped, func(statuses []check.CoinStatus) { store.StoreStatuses(statuses, then) })
	e.QueueCallback(func() {
		source.FetchReports(versions, func(reports *check.SharedReports) {
			e.Lock()
			defer e.Unlock()
			if !isStopped() {
				k.UseReports(reports)
			}
		})
	})
}
