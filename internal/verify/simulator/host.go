package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/group"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

const hostPort = firstWalletPort + 2*maxWalletCount

// host holds every wallet of a hosted Schedule, except the copies. A crash of any of them is one of
// the host. The start of one starts the host and loads only that account, and the host loads others on demand.
type host struct {
	world *world
	// run is nil while the host is down.
	run *hostRun
	// state is what its Group has stored.
	state []byte
}

// hostRun is one process of a host. It implements group.Network, group.Accounts and client.Observer.
type hostRun struct {
	host  *host
	group *group.Group
	// boxes holds the encrypted MACs of each part's latest tickets, which a worker opens later, by its first coin.
	boxes map[*coin.Version][coin.MaxServers]ticket.MAC
	// maxWorkerDelay bounds the wait for a worker or the disk.
	maxWorkerDelay time.Duration
}

// getHost returns nil unless a is an account.
func (a *wallet) getHost() *host {
	if a.isCopy {
		return nil
	}
	return a.world.host
}

// newClient returns a client of a in the state of its log. It starts the host of an account.
func (a *wallet) newClient(config client.Config) *client.Client {
	entries := slices.Values(slices.Concat(a.batches...))
	h := a.getHost()
	if h == nil {
		return client.New(config, entries)
	}
	h.start()
	return client.NewAccount(config, h.run.group, uint32(a.index), entries)
}

func (h *host) start() {
	if h.run != nil {
		return
	}
	w := h.world
	h.run = &hostRun{host: h, boxes: map[*coin.Version][coin.MaxServers]ticket.MAC{}}
	h.run.maxWorkerDelay = []time.Duration{0, time.Millisecond, 50 * time.Millisecond}[w.random.IntN(3)]
	h.run.group = h.newGroup(h.run, w.drawSeed())
	h.run.group.Start()
}

func (h *host) newGroup(run *hostRun, seed [32]byte) *group.Group {
	config := client.Config{Fleet: h.world.wallets[0].fleet, Observer: run, Random: rand.NewChaCha8(seed)}
	g, err := group.New(group.Config{Client: config, Network: run, Accounts: run, State: h.state})
	if err != nil {
		panic(err) // The Group has written the state.
	}
	return g
}

func (h *host) crash() {
	if h.run != nil {
		h.run = nil
		for _, a := range h.world.wallets {
			a.crash()
		}
	}
}

func (h *host) handleEnvelope(envelope wire.Envelope) {
	if h.run != nil {
		h.run.group.HandleEnvelope(envelope)
	}
}

func (r *hostRun) isRunning() bool { return r.host.run == r }

func (r *hostRun) Now() time.Duration { return r.host.world.queue.now }

func (r *hostRun) AfterFunc(delay time.Duration, callback func()) client.Timer {
	w := r.host.world
	if delay == 0 {
		delay = w.drawDuration(r.maxWorkerDelay)
	}
	return w.queue.schedule(delay, func() {
		if r.isRunning() {
			callback()
		}
	})
}

// Send requires HPKE, since a tenant can derive the keys of its own coins and their key shares.
func (r *hostRun) Send(server coin.ServerIndex, packet []byte, useStream bool) {
	w := r.host.world
	if !r.isRunning() {
		return
	}
	for envelope := range wire.ParseEnvelopes(packet) {
		if header, ok := channel.ParseHeader(envelope.Frame); ok && header.Kind != channel.KindPublicKey {
			w.fail(ErrSafety, "the host sealed a frame of kind %d, expected HPKE", header.Kind)
		}
	}
	w.wallets[0].checkFormerOperators(packet)
	w.network.sendRequest(hostPort, server, packet, useStream)
}

// readSyncedLedger returns what a would have after a crash that loses all that it can.
func (a *wallet) readSyncedLedger() *ledger.Ledger {
	synced := ledger.New()
	for _, batch := range a.batches[:a.syncedCount] {
		for index := range batch {
			synced.Apply(&batch[index])
		}
	}
	return &synced
}

// selection implements group.Selection, with pages of a random size.
type selection struct {
	world *world
	coins []ledger.HeldCoin
	// hasOnePage keeps the coins of each account together.
	hasOnePage bool
}

func (s *selection) Next(int) ([]ledger.HeldCoin, error) {
	page := s.coins[:min(1+s.world.random.IntN(maxCoinCount), len(s.coins))]
	if s.hasOnePage {
		page = s.coins
	}
	s.coins = s.coins[len(page):]
	return page, nil
}

func (r *hostRun) selectCoins(isSelected func(*ledger.HeldCoin) bool) *selection {
	selected := &selection{world: r.host.world}
	for _, a := range r.host.world.wallets {
		synced := a.readSyncedLedger()
		for _, id := range a.world.layout.getCoins() {
			if held, isHeld := synced.FindHeldCoin(id); isHeld && isSelected(&held) {
				held.Account = uint32(a.index)
				selected.coins = append(selected.coins, held)
			}
		}
	}
	return selected
}

func (r *hostRun) SelectCoins(minStamp replica.Stamp) group.Selection {
	return r.selectCoins(func(held *ledger.HeldCoin) bool {
		held.UnconfirmedServers = 0 // The index of a real host has only stamps.
		return held.GetNewestStamp() >= minStamp
	})
}

func (r *hostRun) SelectAccountCoins(firstAccount uint32) group.Selection {
	selected := r.selectCoins(func(held *ledger.HeldCoin) bool {
		held.UnconfirmedServers = 0
		return true
	})
	isEarlier := func(held ledger.HeldCoin) bool { return held.Account < firstAccount }
	selected.coins = slices.DeleteFunc(selected.coins, isEarlier)
	selected.hasOnePage = true
	return selected
}

func (r *hostRun) SelectUnconfirmed() group.Selection {
	return r.selectCoins(func(held *ledger.HeldCoin) bool { return held.UnconfirmedServers != 0 })
}

func (*hostRun) GetSeed(account uint32) coin.Seed { return WalletIndex(account).getSeed() }

func (r *hostRun) Visit(account uint32, visit func(group.Account)) error {
	a := r.host.world.wallets[account]
	if a.run == nil && r.isRunning() {
		a.world.coverage[pathAccountLoaded]++
		a.start()
	}
	if a.run != nil {
		visit(a.run.client.AsAccount())
	}
	return nil
}

func (*hostRun) AwaitUnlocks() {}

func (r *hostRun) Sync() error {
	for _, a := range r.host.world.wallets {
		if r.isRunning() {
			a.syncedCount = len(a.batches)
		}
	}
	return nil
}

func (r *hostRun) StoreState(state []byte) error {
	if r.isRunning() {
		r.host.state = state
		r.host.checkHorizons()
	}
	return nil
}

func (r *hostRun) ObserveRequest(server coin.ServerIndex, request *wire.Request) {
	if r.isRunning() {
		r.host.world.checker.observeRequest(hostWallet, server, request)
	}
}

func (r *hostRun) ObserveReply(server coin.ServerIndex, request *wire.Request, reply *wire.Reply, _ time.Duration) {
	w := r.host.world
	w.coverage.addReply(request, reply)
	w.checker.observeReply(hostWallet, server, request, reply)
	if reply.Collect != nil && len(reply.Collect.Tickets) > 0 {
		r.boxes[&request.Coins[0]] = w.checker.relayed.currentBoxes
	}
	if w.faulty.servers.Has(server) {
		w.faulty.falsifyReply(request, reply)
	}
}

func (r *hostRun) ObserveTickets(
	target coin.ServerIndex, coins []coin.Version, _ quorum.Epoch, tickets []wire.Ticket, _ time.Duration,
) {
	c := &r.host.world.checker
	c.relayed.currentBoxes = r.boxes[&coins[0]]
	c.observeOpenedTickets(hostWallet, target, coins, tickets)
}

func (r *hostRun) ObserveRepair(target coin.ServerIndex, coins []coin.Version) {
	w := r.host.world
	owners := map[WalletIndex]bool{}
	for _, version := range coins {
		record := w.machines[target].history.states[getCoinIndex(version.Coin)].Record
		if owner := w.checker.findOwner(version.Coin, record); owner != nil {
			owners[owner.wallet] = true
		}
	}
	if len(owners) > 1 {
		w.coverage[pathSharedFix]++
	}
}

func (r *hostRun) ObserveExpiredTickets(int) { r.host.world.coverage[pathTicketExpired]++ }

// checkHorizons is walletRun.checkHorizon for what the host has stored, whether or not its accounts are loaded.
func (h *host) checkHorizons() {
	w := h.world
	view := h.newGroup(&hostRun{host: h}, [32]byte{}).GetViewPointer()
	for _, a := range w.wallets {
		synced := a.readSyncedLedger()
		synced.FollowHost(view)
		for _, id := range w.layout.getCoins() {
			holding, isHeld := synced.GetHolding(id)
			if _, isSpent := w.checker.findSavedSuccessor(holding.Version); isHeld && !isSpent {
				a.checkHolding(holding, view.Load().GetHandled)
			}
		}
	}
}
