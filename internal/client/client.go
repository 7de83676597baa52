// Package client is one wallet as a state machine. A Client has no goroutines,
// sockets, files or clock of its own; its Driver supplies them. Every method is
// safe for concurrent use and returns without waiting: an operation reports
// through its done function, exactly once, outside the Client's lock, and
// possibly before the method returns. done must not block.
package client

import (
	"iter"
	"time"

	"example.com/lodestone/internal/client/check"
	"example.com/lodestone/internal/client/claim"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/repair"
	"example.com/lodestone/internal/client/restore"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/client/transfer"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// Client is one run of one wallet. It connects the components, and holds the Engine's lock while it calls them.
// They are stored by value, so that an idle wallet is one allocation of at most 1 KiB and its maps.
type Client struct {
	engine    engine.Engine
	rpc       rpc.Caller
	repairs   repair.Manager
	transfers transfer.Manager
	// claimWatch is nil unless it has coins to check.
	claimWatch *claim.RestoredWatch
}

// owner implements engine.Owner.
type owner Client

func (o *owner) Stop() {
	o.repairs.Stop()
	o.transfers.ReleaseLimiter()
	o.HandleChange()
}

func (o *owner) HandleChange() { (*Client)(o).watchRestoredCoins() }

// New returns a Client in the state that entries describe. It sends nothing.
func New(config Config, entries iter.Seq[Entry]) *Client {
	c := &Client{}
	c.engine.Lock()
	defer c.engine.Unlock()
	c.engine.Init(config, (*owner)(c))
	c.rpc.Init(&c.engine, &c.repairs)
	c.repairs.Init(&c.rpc)
	c.transfers.Init(&c.rpc, &c.repairs)
	if entries != nil {
		for entry := range entries {
			c.engine.Ledger.Apply(&entry)
		}
	}
	c.engine.Ledger.MarkStoredSuspects()
	return c
}

// Start begins background work: finishing stored intents, subscribing to notices,
// repairing unconfirmed coins, noticing claims of sent and restored coins, and auditing.
func (c *Client) Start() {
	c.engine.Lock()
	defer c.engine.Unlock()
	if c.engine.IsStarted || c.engine.GetCloseError() != nil {
		return
	}
	c.repairs.Start()
	c.transfers.StartIntents()
	// A claim.Observer has kept its schedule while the wallet was not in memory.
	if _, isScheduled := c.engine.Config.Observer.(claim.Observer); !isScheduled {
		c.repairs.ScheduleClaimCheck()
	}
	(*owner)(c).HandleChange()
}

// Stop ends background work. Operations keep running.
func (c *Client) Stop() {
	c.engine.Lock()
	defer c.engine.Unlock()
	c.repairs.Stop()
	(*owner)(c).HandleChange()
}

// Close stops all work. Running operations end with ErrClosed; their intents stay stored.
func (c *Client) Close() {
	c.engine.Lock()
	defer c.engine.Unlock()
	c.engine.Close(ErrClosed)
}

// HandleEnvelope handles one frame from a server. It does not retain the frame.
func (c *Client) HandleEnvelope(envelope wire.Envelope) {
	c.engine.Lock()
	defer c.engine.Unlock()
	c.rpc.HandleEnvelope(envelope)
}

// Send marks coins as sent and, once that is synced, passes their offers to done
// in ascending order. The coins are ids or, if ids is nil, the newest owned coins
// worth count. It fails with ErrNotOwned, ErrInsufficientCoins, ErrRestoredCoins or ErrUndecided and changes nothing.
func (c *Client) Send(ids []coin.ID, count int, reference uint64, done func([]Offer, error)) {
	c.engine.Lock()
	defer c.engine.Unlock()
	c.transfers.Send(ids, count, reference, done)
}

// Receive stores the intent to take each offer, then transfers the coins. done
// receives one result per offer, in the same order. ErrInvalidOffer and ErrBusy store nothing.
func (c *Client) Receive(offers []Offer, reference uint64, timeout time.Duration, done func([]TransferResult, error)) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.transfers.Receive(offers, reference, "", timeout, done)
}

// CheckBacklog returns an error that wraps ErrBusy if Receive would refuse coinCount offers now.
func (c *Client) CheckBacklog(coinCount int) error {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.transfers.CheckBacklog(coinCount)
}

// Rotate transfers owned or sent coins to this wallet, which replaces their ANs,
// voids their unclaimed payments and clears abandoned votes. done receives one
// result per element of ids. ErrNotOwned and ErrBusy store nothing.
func (c *Client) Rotate(ids []coin.ID, reference uint64, timeout time.Duration, done func([]TransferResult, error)) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.transfers.Rotate(ids, reference, "", timeout, done)
}

// Resume drives every stored intent. done receives one result for each, ascending.
func (c *Client) Resume(timeout time.Duration, done func([]TransferResult, error)) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.transfers.Resume(timeout, done)
}

// WaitIdle calls done once no transfer is delivering to servers, or after timeout, which distant servers extend.
func (c *Client) WaitIdle(timeout time.Duration, done func()) {
	c.engine.Lock()
	defer c.engine.Unlock()
	c.transfers.WaitIdle(timeout, done)
}

// Check asks every server about ids, or about all held coins if ids is nil. done
// receives one status per distinct coin, ascending. Coins with HealthSpent are no longer held.
func (c *Client) Check(ids []coin.ID, timeout time.Duration, done func([]CoinStatus, error)) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	return check.CheckHeldCoins(&c.rpc, ids, timeout, c.repairs.StoreStatuses, done)
}

// Watch is Check from public data alone. claims must name distinct coins. It stores nothing.
func (c *Client) Watch(claims []Claim, timeout time.Duration, done func([]CoinStatus, error)) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	return check.Watch(&c.rpc, claims, timeout, done)
}

// Repair brings ids, or all held coins if ids is nil, to every reachable server.
// progress, which may be nil, runs outside the lock and must not block.
func (c *Client) Repair(ids []coin.ID, timeout time.Duration, progress func(done, total int), done func(RepairResult, error)) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.repairs.Repair(ids, timeout, progress, done)
}

// Scan stores as owned, and passes to done, each coin that the seed owns and the wallet
// does not know. includesUnlabeled must be true if the seed may own a coin with the zero
// memo; the scan then reads every such coin of the fleet. It transfers nothing, and makes IsRestoring
// true until FinishRestore. If it could not cover every ID in time, it fails with ErrNoQuorum,
// and the next Scan continues it. progress may be nil.
func (c *Client) Scan(includesUnlabeled bool, timeout time.Duration, progress func(done, total int), done func([]coin.Version, error)) Cancel {
	c.engine.Lock()
	defer c.engine.Unlock()
	return restore.Scan(&c.rpc, &c.repairs, includesUnlabeled, timeout, progress, done)
}

// BuildRecreationEntries returns the entries that turn c's state, read from a backup,
// into a wallet with an unfinished restore. They replace the random memo of each intent,
// since the original wallet may have reported it as saved.
func (c *Client) BuildRecreationEntries() []Entry {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.transfers.BuildRecreationEntries()
}

// IsRestoring reports whether a restore has started and not finished, so that the wallet may lack coins.
func (c *Client) IsRestoring() bool {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.engine.Ledger.IsRestoring()
}

// GetBalance returns the current Balance.
func (c *Client) GetBalance() Balance {
	c.engine.Lock()
	defer c.engine.Unlock()
	balance := c.engine.Ledger.GetBalance()
	balance.Suspect = c.engine.Ledger.CountSuspect()
	return balance
}

// GetHolding returns the held version of coin id. An incoming coin is not held.
func (c *Client) GetHolding(id coin.ID) (Holding, bool) {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.engine.Ledger.GetHolding(id)
}

// GetHoldings returns every held and incoming coin, ascending.
func (c *Client) GetHoldings() []Holding {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.engine.Ledger.GetHoldings()
}

// ListHoldings returns, ascending, the coins in states with an ID of at least from.
// It stops after limit of them, unless limit is 0, and then returns the from of the next
// page, or 0 after the last page. Holdings with one ID share a page, even beyond limit.
func (c *Client) ListHoldings(from coin.ID, limit int, states ...HoldingState) (page []Holding, next coin.ID) {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.engine.Ledger.ListHoldings(from, limit, states...)
}

// GetEntries returns a short list of entries from which New restores the current state.
func (c *Client) GetEntries() []Entry {
	c.engine.Lock()
	defer c.engine.Unlock()
	return c.engine.Ledger.GetEntries(c.engine.Size)
}
