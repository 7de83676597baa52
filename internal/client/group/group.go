// Package group makes the accounts of a host one client of the fleet: one subscription, one repair scheduler and one
// audit. Start with [New]. Like a wallet, a [Group] has no goroutines, sockets, files or clock of its own.
//
// After a recovery, a sweep repairs every coin at or above the horizon, without loading its account or writing to it.
// It ends once each coin has passed, or its account has durably taken it back as unconfirmed. An account submits the
// coins that are unconfirmed in its own ledger, and stores their results. journal/host-repair.md has the argument.
//
// A tenant may know its own seed. Every frame of a Group is therefore sealed with HPKE.
package group

import (
	"errors"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/client/audit"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/repair"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/client/subscription"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// storageRetryDelay follows an error of Accounts, which reports its own failures.
const storageRetryDelay = time.Second

var errClosed = errors.New("the host is closed")

// Network is engine.Driver without Append. Its AfterFunc should give each callback a goroutine, since some take long.
type Network interface {
	Now() time.Duration
	AfterFunc(delay time.Duration, callback func()) engine.DriverTimer
	Send(server coin.ServerIndex, packet []byte, useStream bool)
}

// Config describes one run of a Group.
type Config struct {
	// Client configures its requests. Its Seed and Driver are ignored.
	Client   engine.Config
	Network  Network
	Accounts Accounts
	// State is that of the latest Accounts.StoreState, or nil.
	State []byte
	// Handled is used without a State. It is at most each server's handled incarnation number in any account with coins.
	Handled [coin.MaxServers]uint32
	// WorkerCount is how many parts derive their proofs at once. It is at least 1.
	WorkerCount int
	// OnSwept, which may be nil, receives outside the lock each coin that is fixed without its account's knowledge.
	OnSwept func(account uint32, target coin.ServerIndex, version coin.Version)
}

// Group is safe for concurrent use. It implements repair.Group.
type Group struct {
	accounts Accounts
	onSwept  func(account uint32, target coin.ServerIndex, version coin.Version)
	view     atomic.Pointer[ledger.HostView]
	// progressing is the result of GetProgressingTargets.
	progressing atomic.Uint32
	inbox       inbox
	payments    paymentDelay

	// The lock of engine guards the other fields.
	engine      engine.Engine
	rpc         rpc.Caller
	subscriber  subscription.Subscriber
	scheduler   *repair.Scheduler
	audits      audit.Schedule
	auditCursor auditCursor
	// demandCount is the sum of AddDemand. The Group isRunning while that is above 0, or it is started.
	demandCount int
	isRunning   bool
	// serving is that of the latest notice.
	serving quorum.Set

	servers [coin.MaxServers]server
	pending pendingSet
	checks  checkQueue
	visits  visitQueue
	// isListing means that a page of coins is being read. It was for lastListed.
	isListing  bool
	lastListed int
	// isStoring means that the state is being written, and isUnstored that it has changed since that began.
	isStoring, isUnstored bool
}

// engineDriver implements engine.Driver and engine.Owner.
type engineDriver struct {
	Network
	group *Group
}

// Append applies the horizons of entries. The Group stores its whole state in their place.
func (h engineDriver) Append(entries []ledger.Entry, _ func(error)) { h.group.applyEntries(entries) }

func (h engineDriver) Stop() { h.group.updateRunning() }

func (engineDriver) HandleChange() {}

// New returns a Group that sends nothing. It fails if config.State is of a later release or damaged.
func New(config Config) (*Group, error) {
	g := &Group{accounts: config.Accounts, onSwept: config.OnSwept}
	g.engine.Lock()
	defer g.engine.Unlock()
	driver := engineDriver{config.Network, g}
	config.Client.Driver, config.Client.Seed, config.Client.IsHost = driver, coin.Seed{}, true
	g.engine.Init(config.Client, driver)
	g.engine.Ledger = ledger.NewForHost()
	g.rpc.Init(&g.engine, (*holdings)(g))
	g.subscriber.Init(&g.rpc, (*noticeHandler)(g))
	options := repair.HostOptions{
		WorkerCount:      max(config.WorkerCount, 1),
		IsPaymentDelayed: g.isPaymentDelayed, HasRecentPayment: g.hasRecentPayment,
	}
	g.scheduler = repair.NewHostScheduler(&g.rpc, (*holdings)(g), options)
	if err := g.loadState(config.State, &config.Handled); err != nil {
		return nil, err
	}
	g.publishView()
	return g, nil
}

// Start begins the subscription, the sweeps, the audits, and the repair of every unconfirmed coin.
func (g *Group) Start() {
	g.engine.Lock()
	defer g.engine.Unlock()
	if !g.engine.IsStarted {
		g.engine.IsStarted = true
		for server := range g.engine.Size.All().Members() {
			g.servers[server].isScanDue = true
		}
		g.updateRunning()
	}
}

// Stop undoes Start. Submitted coins are still repaired while an account's Repair runs.
func (g *Group) Stop() {
	g.engine.Lock()
	defer g.engine.Unlock()
	g.engine.IsStarted = false
	g.updateRunning()
}

// Close stops all work. Calls of Accounts that have begun may continue.
func (g *Group) Close() {
	g.engine.Lock()
	defer g.engine.Unlock()
	g.engine.Close(errClosed)
}

func (g *Group) updateRunning() {
	wasRunning := g.isRunning
	g.isRunning = g.engine.GetCloseError() == nil && (g.engine.IsStarted || g.demandCount > 0)
	if !g.isRunning {
		g.scheduler.Stop()
		g.subscriber.Stop()
		g.progressing.Store(0)
		return
	}
	g.subscriber.Start(0)
	if !wasRunning {
		g.scheduleCoins(g.pending.listIDs(g.engine.Size.All()), g.engine.Size.All())
	}
	g.listNextPage()
}

// HandleEnvelope handles one frame from a server. It does not retain the frame.
func (g *Group) HandleEnvelope(envelope wire.Envelope) {
	g.engine.Lock()
	defer g.engine.Unlock()
	g.rpc.HandleEnvelope(envelope)
}

// GetView implements repair.Group.
func (g *Group) GetView() *ledger.HostView { return g.view.Load() }

// GetViewPointer returns the argument of ledger.Ledger.FollowHost.
func (g *Group) GetViewPointer() *atomic.Pointer[ledger.HostView] { return &g.view }

// GetProgressingTargets implements repair.Group.
func (g *Group) GetProgressingTargets() quorum.Set { return quorum.Set(g.progressing.Load()) }

// CountSuspect returns the number of coins that the open sweeps have listed and not finished.
// It is at least 1 while a sweep is open. The accounts count their own unconfirmed coins.
func (g *Group) CountSuspect() (count int) {
	g.engine.Lock()
	defer g.engine.Unlock()
	for index := range g.servers {
		if s := &g.servers[index]; s.IsSweeping {
			count = max(count, s.sweptCount, 1)
		}
	}
	return count
}
