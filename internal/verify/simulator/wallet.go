package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// WalletIndex identifies a wallet and its seed.
type WalletIndex uint8

// The wallets. P owns the coins at the start; A, B and C are the rival payees of the traces.
const (
	walletP WalletIndex = iota
	walletA
	walletB
	walletC
	maxWalletCount = iota
	// currentOwner stands for the wallet that owns the newest record of a step's coin.
	currentOwner WalletIndex = maxWalletCount
	// hostWallet stands for the host, which repairs the coins of all wallets.
	hostWallet = currentOwner + 1
)

const (
	attackerPort = 1 + iota
	firstWalletPort
)

// String returns the name of i.
func (i WalletIndex) String() string { return [...]string{"P", "A", "B", "C", "owner", "host"}[i] }

func (i WalletIndex) getSeed() coin.Seed { return coin.Seed{byte(i) + 1} }

// wallet is one honest wallet: its log, and the client that runs on it.
type wallet struct {
	fleet *client.Fleet
	world *world
	index WalletIndex
	// run is nil while the wallet is down.
	run *walletRun
	// batches is the log, of which the first syncedCount batches are durable.
	batches     [][]client.Entry
	syncedCount int
	// backup is an earlier copy of the synced log.
	backup [][]client.Entry
	// appendsUntilCrash counts down the calls of Append; the wallet crashes during the one that reaches 0.
	appendsUntilCrash int
	// credited holds the versions whose transfer was reported as OutcomeSaved, and savers who stored it.
	// A wallet shares both with its copy.
	credited map[coin.Version]bool
	savers   map[coin.Version]*wallet
	// offeredAt holds when the wallet was first given each version. Its copy shares that.
	offeredAt map[coin.Version]time.Duration
	// copy is nil until a step uses it.
	copy   *wallet
	isCopy bool
	// lastOffer is the last payment that the wallet was given.
	lastOffer []client.Offer
	// outcome describes the result of the last operation that a step started.
	outcome string
}

// walletRun is one process of a wallet. It implements client.Driver and client.Observer.
type walletRun struct {
	wallet *wallet
	client *client.Client
	// lastSyncAt orders the syncs.
	lastSyncAt time.Duration
	// handled holds each server's incarnation number up to which the log has applied the horizons.
	handled       [coin.MaxServers]uint32
	confirmations confirmations
}

func newWallet(w *world, index WalletIndex) *wallet {
	var entries []client.Entry
	for _, id := range w.layout.getCoins() {
		if owner, isMinted := getFirstOwner(id); isMinted && owner == index {
			entries = append(entries, client.Entry{Kind: client.EntrySaved, Version: coin.Version{Coin: id, Generation: 1}})
		}
	}
	for server := range w.layout.Size.All().Members() {
		entries = append(entries, client.Entry{Kind: client.EntryChecked, Server: server, Incarnations: 1})
	}
	batches := [][]client.Entry{entries}
	_, publicKeys := getChannelKeys()
	servers := &client.Fleet{Size: w.layout.Size, ChannelKeys: publicKeys[:w.layout.Size]}
	return &wallet{
		world: w, fleet: servers, index: index, batches: batches, syncedCount: 1, backup: batches,
		credited: map[coin.Version]bool{}, savers: map[coin.Version]*wallet{},
		offeredAt: map[coin.Version]time.Duration{},
	}
}

// start starts a client with background repair and discovery, unless one is running.
func (a *wallet) start() {
	if a.run != nil {
		return
	}
	w := a.world
	a.run = &walletRun{wallet: a, confirmations: confirmations{}}
	a.run.client = a.newClient(client.Config{
		Fleet: a.fleet,
		Seed:  a.index.getSeed(), Driver: a.run, Observer: a.run, Random: rand.NewChaCha8(w.drawSeed()),
	})
	a.run.noteHandledIncarnations(slices.Concat(a.batches...))
	if shouldCompact := w.drawPercent(30); shouldCompact {
		a.batches, a.syncedCount = [][]client.Entry{a.run.client.GetEntries()}, 1
	}
	a.run.client.Start()
}

// crash ends the client and loses a random suffix of the unsynced batches.
func (a *wallet) crash() {
	a.world.logf("%v crashes", a.index)
	a.world.coverage[pathWalletCrash]++
	a.syncedCount += a.world.random.IntN(len(a.batches) - a.syncedCount + 1)
	a.run, a.batches, a.appendsUntilCrash = nil, slices.Clip(a.batches[:a.syncedCount]), 0
	if h := a.getHost(); h != nil {
		h.crash()
	}
}

// openBackup restarts the wallet from its backup.
func (a *wallet) openBackup() {
	a.crash()
	a.batches, a.syncedCount = slices.Clip(a.backup), len(a.backup)
	if h := a.getHost(); h != nil {
		h.state = nil // A host's backup does not have it.
	}
	a.forgetPendingCredits()
	a.world.requireManualRepair()
	a.start()
}

// hasUnlabeledCoins reports whether a owned a coin at the start. Those coins have the zero memo.
func (a *wallet) hasUnlabeledCoins() bool { return a.index == walletP || a.world.layout.HasKeyCoins }

func (a *wallet) handleEnvelope(envelope wire.Envelope) {
	if a.run != nil {
		a.run.client.HandleEnvelope(envelope)
	}
}

// isRunning is false once the wallet has crashed, even inside a call of the client.
func (r *walletRun) isRunning() bool { return r.wallet.run == r }

// Now implements client.Driver.
func (r *walletRun) Now() time.Duration { return r.wallet.world.queue.now }

// AfterFunc implements client.Driver.
func (r *walletRun) AfterFunc(delay time.Duration, callback func()) client.Timer {
	return r.wallet.world.queue.schedule(delay, func() {
		if r.isRunning() {
			callback()
		}
	})
}

// Send implements client.Driver.
func (r *walletRun) Send(server coin.ServerIndex, packet []byte, useStream bool) {
	if r.isRunning() {
		r.wallet.world.coverage.addPacket(packet)
		r.wallet.checkFormerOperators(packet)
		r.wallet.world.network.sendRequest(r.wallet.getPort(), server, packet, useStream)
	}
}

// Append implements client.Driver.
func (r *walletRun) Append(entries []client.Entry, done func(error)) {
	a, w := r.wallet, r.wallet.world
	if !r.isRunning() {
		return
	}
	w.checker.observeEntries(a.index, entries)
	w.checker.checkRejections(a, entries)
	w.checker.checkSingleSaver(a, entries)
	w.checker.checkGapIsReal(a, entries)
	r.checkNumbersAreConfirmed(entries)
	r.noteHandledIncarnations(entries)
	// The client is locked until this call returns.
	r.AfterFunc(0, r.checkHorizon)
	a.batches = append(a.batches, entries)
	if a.appendsUntilCrash--; a.appendsUntilCrash == 0 {
		a.crash()
		return
	}
	if done == nil {
		return
	}
	batchCount := len(a.batches)
	r.lastSyncAt = max(r.lastSyncAt, w.queue.now+w.drawDuration(2*time.Millisecond))
	r.AfterFunc(r.lastSyncAt-w.queue.now, func() {
		a.syncedCount = max(a.syncedCount, batchCount)
		done(nil)
	})
}

// ObserveRequest implements client.Observer.
func (r *walletRun) ObserveRequest(server coin.ServerIndex, request *wire.Request) {
	if !r.isRunning() {
		return
	}
	a := r.wallet
	if request.Op == wire.OpVote {
		a.world.checker.checkIntentsAreSynced(a, request)
	}
	a.world.checker.observeRequest(a.index, server, request)
}

// ObserveReply implements client.Observer.
func (r *walletRun) ObserveReply(server coin.ServerIndex, request *wire.Request, reply *wire.Reply, _ time.Duration) {
	r.wallet.world.coverage.addReply(request, reply)
	r.wallet.world.checker.observeReply(r.wallet.index, server, request, reply)
	if faulty := &r.wallet.world.faulty; faulty.servers.Has(server) {
		faulty.falsifyReply(request, reply)
	}
	if liar := r.wallet.world.checker.currentReply.liar; liar != nil {
		liar.falsifyReply(reply)
	}
	r.confirmations.addReply(server, request, reply)
}

// ObserveTickets implements client.Observer.
func (r *walletRun) ObserveTickets(target coin.ServerIndex, coins []coin.Version, _ quorum.Epoch, tickets []wire.Ticket, _ time.Duration) {
	r.wallet.world.checker.observeOpenedTickets(r.wallet.index, target, coins, tickets)
}

// ObserveRepair implements client.Observer.
func (*walletRun) ObserveRepair(coin.ServerIndex, []coin.Version) {}

// ObserveExpiredTickets implements client.Observer.
func (r *walletRun) ObserveExpiredTickets(int) { r.wallet.world.coverage[pathTicketExpired]++ }
