package wallet

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/client/claim"
	"example.com/lodestone/internal/walletstore"
)

// maxConcurrentClaimChecks bounds the wallets that are loaded at once to check their coins of one kind.
const maxConcurrentClaimChecks = 4096

// claimWatcher loads each hosted wallet when its coins of one claim.Kind are due for a check.
type claimWatcher struct {
	host *Host
	kind claim.Kind

	mutex    sync.Mutex
	schedule claim.Schedule
}

// hostedObserver implements claim.Observer.
type hostedObserver struct{ walletObserver }

func (o hostedObserver) ObserveClaimableCoins(kind claim.Kind) {
	w := o.repairs.wallet
	watcher, number := &w.host.claimWatchers[kind], w.store.GetNumber()
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	if kind == claim.KindSent {
		watcher.schedule.Restart(number, w.host.connection.Now())
	} else {
		watcher.schedule.Add(claim.Task{Account: number}, w.host.connection.Now())
	}
}

func (c *claimWatcher) addTask(task claim.Task) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.schedule.Add(task, c.host.connection.Now())
}

// runChecks runs the due tasks until ctx ends. It first adds one for each wallet with coins of its kind.
func (c *claimWatcher) runChecks(ctx context.Context) {
	for _, number := range c.host.selectAccounts(func(a *walletstore.Account) bool { return c.countCoins(a) > 0 }) {
		c.addTask(claim.Task{Account: number})
	}
	var checks errgroup.Group
	checks.SetLimit(maxConcurrentClaimChecks)
	for ctx.Err() == nil {
		c.mutex.Lock()
		task, delay := c.schedule.Take(c.host.connection.Now())
		c.mutex.Unlock()
		if delay == 0 {
			checks.Go(func() error { c.runTask(ctx, task); return nil })
			account := c.host.database.Catalog.GetAccount(task.Account)
			delay = claim.ComputePause(c.kind, c.countCoins(&account))
		}
		waitFor(ctx, delay)
	}
	_ = checks.Wait() // No check returns an error.
}

func (c *claimWatcher) countCoins(a *walletstore.Account) int {
	switch {
	case c.kind == claim.KindSent:
		return int(a.Sent)
	case a.IsRestoring:
		return 0
	default:
		return int(a.Restored)
	}
}

// runTask checks the coins of a wallet, and schedules the next check if any remain.
// An unfinished transfer is retried after claim.MinDelay, while the checks keep their backoff.
func (c *claimWatcher) runTask(ctx context.Context, task claim.Task) {
	var w *Wallet
	var err error
	if c.mayHaveCoins(task.Account) {
		w, err = c.host.loadWalletInService(task.Account)
	}
	next := claim.Task{Account: task.Account, CheckCount: task.CheckCount + 1}
	needsRetry := false
	if w != nil && c.kind == claim.KindSent {
		//safeguard:drop host-finishes-stored-transfer
		needsRetry = w.deliverOpenSends(ctx)
	}
	if needsRetry && !task.IsCheckDue() {
		next = task
	} else if w != nil {
		isPostponed := make(chan bool, 1)
		source := c.host.reportSource.Load()
		cancel := w.client.CheckClaims(c.kind, task, source, func(result bool) { isPostponed <- result })
		defer context.AfterFunc(ctx, cancel)()
		if <-isPostponed || ctx.Err() != nil {
			next = task
		}
	} else if err != nil && c.host.Err() == nil {
		slog.Warn("a hosted wallet did not load, so its check for claims is repeated later", "error", err)
	}
	c.mutex.Lock()
	c.schedule.Finish(task.Account)
	if needsRetry {
		c.schedule.Retry(next, c.host.connection.Now())
	}
	c.mutex.Unlock()
	// From here on, a change of the wallet adds a task by itself.
	if err != nil || w != nil && w.client.CountClaimableCoins(c.kind) > 0 {
		c.addTask(next)
	}
}

// mayHaveCoins is false for an evicted wallet whose payees in this host have claimed all its sent coins.
func (c *claimWatcher) mayHaveCoins(number uint32) bool {
	if c.kind != claim.KindSent || c.host.wallets.Find(number) != nil {
		return true
	}
	return c.host.database.Catalog.GetAccount(number).Sent > 0
}

// waitFor returns after delay, or when ctx ends.
func waitFor(ctx context.Context, delay time.Duration) {
	if delay > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}
