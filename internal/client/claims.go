package client

import (
	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/claim"
	"example.com/lodestone/internal/protocol/coin"
)

// watchRestoredCoins starts or stops the checks of the restored coins, as the Engine's state requires.
func (c *Client) watchRestoredCoins() {
	observer, isScheduled := c.engine.Config.Observer.(claim.Observer)
	switch {
	case !c.engine.IsStarted || claim.CountCoins(&c.engine, claim.KindRestored) == 0:
		c.claimWatch.Stop()
		c.claimWatch = nil
	case isScheduled:
		observer.ObserveClaimableCoins(claim.KindRestored)
	case c.claimWatch == nil:
		c.claimWatch = claim.StartRestoredWatch(&c.rpc, &c.repairs)
	}
}

// CountClaimableCoins returns the number of coins that CheckClaims would check.
func (c *Client) CountClaimableCoins(kind claim.Kind) int {
	c.engine.Lock()
	defer c.engine.Unlock()
	if c.engine.GetCloseError() != nil {
		return 0
	}
	return claim.CountCoins(&c.engine, kind)
}

// CheckClaims runs task for the coins of kind, for a wallet with a claim.Observer.
// done learns whether an overload of the servers has postponed the check. The first check of sent coins asks source.
func (c *Client) CheckClaims(kind claim.Kind, task claim.Task, source check.ReportSource,
	done func(isPostponed bool),
) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	isPostponed := kind == claim.KindSent && c.rpc.Load.NeedsAdmission && task.MayPostpone()
	operation := c.engine.StartOperation(0, func(error) { c.engine.QueueCallback(func() { done(isPostponed) }) })
	if isPostponed || operation.IsEnded || claim.CountCoins(&c.engine, kind) == 0 {
		operation.End(nil)
		return operation.Cancel
	}
	isStopped, then := func() bool { return operation.IsEnded }, func() { operation.End(nil) }
	if kind == claim.KindSent && task.CheckCount == 0 && claim.CountCoins(&c.engine, kind) <= check.MaxSharedCoins {
		claim.CheckSentCoinsThrough(source, &c.rpc, &c.repairs, isStopped, then)
	} else {
		claim.CheckCoins(&c.rpc, &c.repairs, kind, task.CheckCount == 0, isStopped, then)
	}
	return operation.Cancel
}

// ListSentIDs returns the coins in StateSent.
func (c *Client) ListSentIDs() []coin.ID {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.engine.Ledger.ListSentIDs()
}

// RecordClaims removes those of versions that are in StateSent. The caller has seen another wallet save
// their next generation, which takes more servers than a check. A pending cancel finds its outcome by itself.
func (c *Client) RecordClaims(versions []coin.Version) {
	c.engine.Lock()
	defer c.engine.Unlock()
	var entries []Entry
	for _, version := range versions {
		if holding, _ := c.engine.Ledger.GetHolding(version.Coin); holding.Version == version && holding.State == StateSent {
			entries = append(entries, Entry{Kind: EntrySpent, Version: version})
		}
	}
	if len(entries) > 0 && c.engine.GetCloseError() == nil {
		c.engine.Commit(entries, nil)
	}
}
