// Package wallet holds and transfers Lodestone coins.
//
// Start with [Create] or [Open]. [Wallet.Send] makes a [Payment], which the payer
// hands to the payee by any private channel, and [Wallet.Receive] takes ownership
// of its coins. [Wallet.Run] keeps the coins valid on all 25 servers.
//
// A process may be killed at any point: every change is synced before a packet or
// a payment shows it. A method that asks the servers ends at its context's
// deadline or, without one, after [DefaultTimeout] plus 1 ms for each coin. That is
// not an error: the result says what was reached, and its Err method names what
// was not. If the context is cancelled, the method returns the context's error;
// transfers that it started stay pending. Test errors with [errors.Is].
package wallet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
)

// Close waits for slow servers to get saved transfers for at most minIdleTimeout,
// plus idleTimeoutPerCoin for each coin of the last transfer.
const (
	minIdleTimeout     = 250 * time.Millisecond
	idleTimeoutPerCoin = 20 * time.Microsecond
)

// Options configures [Create] and [Open].
type Options struct {
	// Passphrase encrypts a new wallet, unless it is empty, and opens an encrypted one.
	Passphrase string
}

// Wallet is an open wallet directory. It is safe for concurrent use, and only
// one Wallet at a time, in any process, can have a directory open.
type Wallet struct {
	fleet      *fleet.Fleet
	store      *walletstore.Store
	connection *connection
	client     *client.Client
	events     eventBroadcaster
	repairs    repairRecorder
	keyLocks   keyLocks

	// selectionMutex makes choosing coins and starting their send or self-transfer one step.
	selectionMutex   sync.Mutex
	mintMutex        sync.Mutex
	isRunning        atomic.Bool
	lastTransferSize atomic.Int64
	closeOnce        sync.Once
	closed           chan struct{}
}

// Create makes an empty wallet for servers in directory, which it creates if
// needed, and opens it. It sends nothing. It returns [ErrExists] if directory holds a wallet.
func Create(ctx context.Context, directory string, servers *fleet.Fleet, options Options) (*Wallet, error) {
	backup := walletstore.Backup{FleetID: servers.ID, Seed: generateSecret(), HasLabels: true, FleetFile: servers.Encode()}
	if err := walletstore.Create(ctx, buildStoreConfig(directory, options), &backup); err != nil {
		return nil, fmt.Errorf("create wallet: %w", err)
	}
	return Open(ctx, directory, options)
}

func generateSecret() (secret [32]byte) {
	_, _ = rand.Read(secret[:]) // crypto/rand.Read never returns an error.
	return secret
}

func buildStoreConfig(directory string, options Options) walletstore.Config {
	return walletstore.Config{FS: vfs.OS, Directory: directory, Passphrase: options.Passphrase}
}

// Open opens the wallet in directory, with the server addresses in its
// fleet.toml. It sends nothing. The errors to expect are [ErrNotExist],
// [ErrLocked], [ErrPassphraseRequired], [ErrWrongPassphrase] and [ErrCorrupt].
func Open(ctx context.Context, directory string, options Options) (*Wallet, error) {
	w := &Wallet{closed: make(chan struct{})}
	w.repairs.wallet = w
	config := buildStoreConfig(directory, options)
	config.OnCommit = w.publishChange
	config.Reduce = func(seed coin.Seed, entries iter.Seq[client.Entry]) []client.Entry {
		scratch := client.New(w.connection.buildConfig(seed, nil), entries)
		defer scratch.Close()
		return scratch.GetEntries()
	}
	store, entries, err := walletstore.Open(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("open wallet: %w", err)
	}
	w.store = store
	if err := w.connect(filepath.Join(directory, walletstore.FleetFileName), entries); err != nil {
		return nil, fmt.Errorf("open wallet: %w", errors.Join(err, store.Close()))
	}
	return w, nil
}

func (w *Wallet) connect(fleetPath string, entries iter.Seq[client.Entry]) (err error) {
	if w.fleet, err = fleet.Load(fleetPath); err != nil {
		return err
	}
	if err := checkFleetID(fleetPath, w.fleet.ID, w.store.FleetID); err != nil {
		return err
	}
	if w.connection, err = openConnection(w.fleet, w.store); err != nil {
		return err
	}
	w.client = w.connection.startClient(w.store.Seed, &w.repairs, entries)
	return nil
}

// WaitIdle waits for slow servers to get transfers that are already saved: up to 250 ms,
// or 2.25 s after one of 100,000 coins. Until the next transfer, another call returns at once.
func (w *Wallet) WaitIdle() {
	if coinCount := w.lastTransferSize.Swap(-1); coinCount >= 0 {
		idle := make(chan struct{})
		w.client.WaitIdle(minIdleTimeout+time.Duration(coinCount)*idleTimeoutPerCoin, func() { close(idle) })
		<-idle
	}
}

// Close calls [Wallet.WaitIdle], ends running calls with [ErrClosed] and releases the directory.
func (w *Wallet) Close() error {
	err := ErrClosed
	w.closeOnce.Do(func() {
		w.WaitIdle()
		close(w.closed)
		err = w.connection.close()
		w.repairs.flush()
		err = errors.Join(w.store.Close(), err)
	})
	return err
}

// Run does the wallet's background work until ctx ends, and then returns nil: it
// finishes pending transfers, notices claims of sent coins, and finds and repairs
// fractured coins. It returns early with [ErrClosed] or [ErrStorage], and with
// [ErrInvalidRequest] if another call is running.
func (w *Wallet) Run(ctx context.Context) error {
	if !w.isRunning.CompareAndSwap(false, true) {
		return fmt.Errorf("%w: Run is already running", ErrInvalidRequest)
	}
	defer w.isRunning.Store(false)
	w.client.Start(true)
	defer w.client.Stop()
	select {
	case <-ctx.Done():
		return nil
	case <-w.closed:
		return ErrClosed
	case <-w.store.Failed():
		return w.store.Sync()
	}
}

// Fleet returns the wallet's fleet. The caller must not modify it.
func (w *Wallet) Fleet() *fleet.Fleet { return w.fleet }

// SetPassphrase atomically encrypts the wallet under passphrase, or removes the
// encryption if it is empty. Earlier backups keep their own passphrase.
func (w *Wallet) SetPassphrase(passphrase string) error { return w.store.SetPassphrase(passphrase) }
