package wallet

import (
	"fmt"
	"runtime"

	"example.com/lodestone/internal/client/group"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/walletstore"
)

// groupClientID is the wire.Envelope.Client of a host's repairs. No account has that number.
const groupClientID = payoutBit - 1

// openGroup gives a host the client that polls, repairs and audits for all its accounts.
func (h *Host) openGroup() error {
	state, err := h.database.ReadRepairState()
	if err != nil {
		return err
	}
	handled, err := h.database.ReadInitialIncarnations()
	if err != nil {
		return err
	}
	network := h.connection.GetBulkNetwork()
	config := network.BuildConfig(groupClientID, coin.Seed{})
	config.Observer = recoveryObserver{&h.answers, h.database}
	opened, err := group.New(group.Config{
		Client: config, Network: network, Accounts: (*hostAccounts)(h), State: state, Handled: handled,
		WorkerCount: runtime.GOMAXPROCS(0) / 2, OnSwept: h.recordSweptCoin,
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	h.group.Store(opened)
	return nil
}

// recordSweptCoin tells only a wallet with subscribers of the fix, since a history item for each would outweigh it.
func (h *Host) recordSweptCoin(account uint32, target coin.ServerIndex, version coin.Version) {
	if w := h.wallets.Find(account); w != nil && w.events.hasSubscribers() {
		w.repairs.add(target, []coin.Version{version})
	}
}

// hostAccounts implements group.Accounts.
type hostAccounts Host

func isAnyAccount(*walletstore.Account) bool { return true }

func (h *hostAccounts) SelectCoins(minStamp replica.Stamp) group.Selection {
	return h.database.SelectCoins(minStamp, isAnyAccount)
}

func (h *hostAccounts) SelectAccountCoins(firstAccount uint32) group.Selection {
	return h.database.SelectAccountCoins(firstAccount, isAnyAccount)
}

func (h *hostAccounts) SelectUnconfirmed() group.Selection {
	return h.database.SelectUnconfirmedCoins(isAnyAccount)
}

func (h *hostAccounts) GetSeed(account uint32) coin.Seed { return h.database.Catalog.GetSeed(account) }

func (h *hostAccounts) Visit(account uint32, visit func(group.Account)) error {
	w, err := (*Host)(h).loadWalletInService(account)
	if w == nil || err != nil {
		return err
	}
	visit(w.client.AsAccount())
	if w.isClosedAccount() { // A concurrent closure has ended that client.
		return h.Visit(account, visit)
	}
	return nil
}

func (h *hostAccounts) AwaitUnlocks() { (*Host)(h).awaitUnlocks() }

func (h *hostAccounts) Sync() error { return h.database.Sync() }

func (h *hostAccounts) StoreState(state []byte) error { return h.database.StoreRepairState(state) }
