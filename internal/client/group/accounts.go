package group

import (
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/repair"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// Accounts is a host's accounts, of which any number may be loaded. A Group calls it
// from several goroutines and outside every lock, so its methods may wait for the disk.
type Accounts interface {
	// SelectCoins selects at least the synced held coins with a stamp of minStamp or later.
	SelectCoins(minStamp replica.Stamp) Selection
	// SelectAccountCoins selects the synced held coins of the accounts from firstAccount on.
	// Its pages hold whole accounts, and ascend by account.
	SelectAccountCoins(firstAccount uint32) Selection
	// SelectUnconfirmed selects at least the synced held coins that have unconfirmed servers.
	SelectUnconfirmed() Selection
	// GetSeed returns the seed of account without loading it, or the zero seed if it cannot be read.
	GetSeed(account uint32) coin.Seed
	// Visit loads account and calls visit with it, unless it is damaged. After a concurrent closure it calls visit twice.
	Visit(account uint32, visit func(Account)) error
	// AwaitUnlocks acquires and releases the lock of each loaded account.
	AwaitUnlocks()
	// Sync returns once every entry that an account has appended is durable, and visible to selections.
	Sync() error
	// StoreState durably replaces the state that the next process passes to New.
	StoreState(state []byte) error
}

// Selection yields coins in any order, each at least once. They may have left their accounts since.
type Selection interface {
	// Next returns about limit further coins, or none at the end. After an error the Selection is not used again.
	Next(limit int) ([]ledger.HeldCoin, error)
}

// Account is one loaded account. Each method takes its lock.
type Account interface {
	// ConfirmRepairs is repair.Manager.ConfirmRepairs.
	ConfirmRepairs(confirmation repair.Confirmation)
	// RecheckCoins is repair.Manager.RecheckCoins.
	RecheckCoins(versions []coin.Version, servers quorum.Set, areSpent bool)
}
