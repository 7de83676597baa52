package wallet

import (
	"testing"

	"example.com/lodestone/internal/walletstore"
)

// A commit calls its wallet from another goroutine, so it must not be queued before newWallet returns.
// Without a connection newWallet panics, which stops addWallet at exactly that point.
func TestCreationIsNotQueuedBeforeItsWalletIsBuilt(t *testing.T) {
	config := buildHostConfig(t.TempDir(), Options{})
	if err := walletstore.Create(t.Context(), config, &walletstore.Backup{Key: walletstore.Key{IsHost: true}}); err != nil {
		t.Fatal(err)
	}
	for _, addsWallet := range []bool{true, false} {
		database, err := walletstore.Open(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		if stores, err := database.LoadStores(); len(stores) != 0 || err != nil {
			t.Errorf("%d stored wallets with error %v, expected 0", len(stores), err)
		}
		if addsWallet {
			addWalletWithoutConnection(t, database)
		}
		if err := database.Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func addWalletWithoutConnection(t *testing.T, database *walletstore.Database) {
	defer func() {
		if recover() == nil {
			t.Error("newWallet did not panic without a connection")
		}
	}()
	host := &Host{database: database}
	host.wallets.Store(new([]*Wallet))
	_, _ = host.addWallet("alice", false)
}
