package server

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/group"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

// testAccounts is a host in a walletFleet, in which coin id belongs to account id % accountCount.
// It implements group.Accounts. An account is loaded by its first visit.
type testAccounts struct {
	fleet *walletFleet
	group *group.Group
	// network carries the packets of group.
	network  *testWallet
	accounts []*testWallet
	// syncedCounts holds how many entries of each account are durable.
	syncedCounts []int
	state        []byte
	// onPage runs once, after the last page of a sweep, and onVisit before the next visit. Each hook may be nil.
	onPage, onVisit, onStore func()
	// onUnlock runs once, as the rest of the critical section of an account whose lock AwaitUnlocks waits for.
	onUnlock func()
	// onSelect runs once, after a sweep has selected its coins.
	onSelect func()
	// preemptedTime is how long the derivation after each GetSeed appears to take. readingCount counts Now since then.
	preemptedTime time.Duration
	readingCount  int
}

// hostNetwork is the group.Network of accounts.
type hostNetwork struct {
	*testWallet
	accounts *testAccounts
}

func (n hostNetwork) Now() time.Duration {
	n.accounts.readingCount++
	if n.accounts.readingCount == 2 {
		return n.fleet.now + n.accounts.preemptedTime
	}
	return n.fleet.now
}

// newHostFleet returns a fleet in which coinCount coins of accountCount accounts pass on every server.
func newHostFleet(t *testing.T, coinCount, accountCount int) (*walletFleet, *testAccounts) {
	f := wrapRepairFleet(startAccountFleet(t, coinCount, accountCount), stepTime)
	h := &testAccounts{fleet: f, network: f.addWallet(nil)}
	for account := range accountCount {
		var ids []coin.ID
		for id := account; id < coinCount; id += accountCount {
			ids = append(ids, coin.ID(id))
		}
		h.accounts = append(h.accounts, f.addWallet(f.listSavedEntries(ids...)))
		h.syncedCounts = append(h.syncedCounts, len(h.accounts[account].entries))
	}
	return f, h
}

// start runs the Group until it has subscribed.
func (h *testAccounts) start() {
	var err error
	h.group, err = group.New(group.Config{
		Client: h.network.buildConfig(), Network: hostNetwork{h.network, h}, Accounts: h, State: h.state,
	})
	h.fleet.requireNoError(err)
	h.network.handleEnvelope = h.group.HandleEnvelope
	h.group.Start()
	h.fleet.runFor(100 * time.Millisecond)
}

// restartWithDueAudit starts another process, from a state in which the audit is overdue.
func (h *testAccounts) restartWithDueAudit() {
	const auditStampOffset = 1
	h.group.Close()
	copy(h.state[auditStampOffset:], []byte{1, 0, 0, 0})
	h.start()
}

// awaitSweep runs until the host has no open sweep.
func (h *testAccounts) awaitSweep() {
	h.fleet.tb.Helper()
	h.fleet.waitUntil("the sweep ends", time.Minute, func() bool { return h.group.CountSuspect() == 0 })
}

// listLoadedAccounts returns those that a visit has loaded.
func (h *testAccounts) listLoadedAccounts() (numbers []int) {
	for number, w := range h.accounts {
		if w.Client != nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

// listSyncedCoins returns the durable coins for which isSelected is true, ascending.
func (h *testAccounts) listSyncedCoins(isSelected func(ledger.HeldCoin) bool) (coins []ledger.HeldCoin) {
	for account, w := range h.accounts {
		synced := ledger.New()
		for _, entry := range w.entries[:h.syncedCounts[account]] {
			synced.Apply(&entry)
		}
		for held := range synced.ListHeldCoins() {
			if isSelected(held) {
				held.Account = uint32(account)
				coins = append(coins, held)
			}
		}
	}
	slices.SortFunc(coins, func(a, b ledger.HeldCoin) int { return ledger.CompareVersions(a.Version, b.Version) })
	return coins
}

func hasUnconfirmedServer(held ledger.HeldCoin) bool { return held.UnconfirmedServers != 0 }

type testSelection struct {
	coins  []ledger.HeldCoin
	onPage *func()
}

func (s *testSelection) Next(limit int) ([]ledger.HeldCoin, error) {
	page := s.coins[:min(limit, len(s.coins))]
	s.coins = s.coins[len(page):]
	if len(page) == 0 {
		runOnce(s.onPage)
	}
	return page, nil
}

// runOnce calls and clears *hook, unless it is nil.
func runOnce(hook *func()) {
	if run := *hook; run != nil {
		*hook = nil
		run()
	}
}

func (h *testAccounts) SelectCoins(minStamp replica.Stamp) group.Selection {
	isSelected := func(held ledger.HeldCoin) bool { return held.GetNewestStamp() >= minStamp }
	defer runOnce(&h.onSelect)
	return &testSelection{h.listSyncedCoins(isSelected), &h.onPage}
}

// accountPages is a group.Selection that keeps the coins of each account in one page.
type accountPages [][]ledger.HeldCoin

func (p *accountPages) Next(limit int) (page []ledger.HeldCoin, _ error) {
	for len(page) < limit && len(*p) > 0 {
		page, *p = append(page, (*p)[0]...), (*p)[1:]
	}
	return page, nil
}

func (h *testAccounts) SelectAccountCoins(firstAccount uint32) group.Selection {
	pages := make(accountPages, len(h.accounts))
	for _, held := range h.listSyncedCoins(func(ledger.HeldCoin) bool { return true }) {
		pages[held.Account] = append(pages[held.Account], held)
	}
	return new(pages[firstAccount:])
}

func (h *testAccounts) SelectUnconfirmed() group.Selection {
	return &testSelection{h.listSyncedCoins(hasUnconfirmedServer), new(func())}
}

func (h *testAccounts) GetSeed(account uint32) coin.Seed {
	h.readingCount = 0
	return h.fleet.getSeed(coin.ID(account))
}

func (h *testAccounts) Visit(account uint32, visit func(group.Account)) error {
	runOnce(&h.onVisit)
	visit(h.loadAccount(account).AsAccount())
	return nil
}

func (h *testAccounts) loadAccount(account uint32) *testWallet {
	w := h.accounts[account]
	if w.Client == nil {
		config := w.buildConfig()
		config.Seed = h.GetSeed(account)
		w.Client = client.NewAccount(config, h.group, account, slices.Values(w.entries))
		w.handleEnvelope = w.HandleEnvelope
		w.Start()
	}
	return w
}

// payCoin moves the one coin of payer to payee. The payer does not check for the claim.
func (h *testAccounts) payCoin(payer, payee uint32) {
	isSaved := false
	h.loadAccount(payer).Client.Send(nil, 1, 1, func(offers []client.Offer, err error) {
		h.fleet.requireNoError(err)
		h.loadAccount(payee).Receive(offers, 1, time.Second, func(results []client.TransferResult, err error) {
			isSaved = err == nil && results[0].Outcome == client.OutcomeSaved
		})
	})
	h.fleet.waitUntil("the payee has saved the coin", time.Second, func() bool { return isSaved })
}

func (h *testAccounts) AwaitUnlocks() { runOnce(&h.onUnlock) }

func (h *testAccounts) Sync() error {
	for account, w := range h.accounts {
		h.syncedCounts[account] = len(w.entries)
	}
	return nil
}

func (h *testAccounts) StoreState(state []byte) error {
	h.state = state
	if h.onStore != nil {
		h.onStore()
	}
	return nil
}
