// Package wallet holds and transfers Lodestone coins.
//
// Start with [Create] or [Open]. [Wallet.Send] makes a [Payment], which the payer
// hands to the payee by any private channel, and [Wallet.Receive] takes ownership
// of its coins. [Wallet.Run] keeps the coins valid on all 25 servers.
// A [Host] holds many wallets in one directory and process.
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
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/group"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/fileowner"
	"example.com/lodestone/internal/walletnet"
	"example.com/lodestone/internal/walletstore"
)

// Close waits for slow servers to get saved transfers for at most minIdleTimeout,
// plus idleTimeoutPerCoin for each coin of the last transfer.
const (
	minIdleTimeout     = 250 * time.Millisecond
	idleTimeoutPerCoin = 20 * time.Microsecond
)

// Options configures [Create], [Open], [CreateHost] and [OpenHost].
type Options struct {
	// Passphrase encrypts a new wallet, unless it is empty, and opens an encrypted one. Line ends around it do not count.
	Passphrase string
	// EncryptionKey, unless it is empty, replaces Passphrase by 32 random bytes, such as from a keystore, which need
	// no slow key derivation. Its lowercase hexadecimal form opens the wallet as a passphrase.
	EncryptionKey []byte
	// KeyCache is optional.
	KeyCache *KeyCache
	// IsReadOnly makes Open and OpenHost change no file, so that they work on a read-only file system. The
	// balance, the history and backups are then available, and every change fails with [ErrStorage].
	IsReadOnly bool
	// IsMoved states that the directory is the newest and only copy of its wallet, so that opening it begins no [Gap].
	// With Database, it states that no other process has served the host since this directory's was closed.
	// Set it for one call after a deliberate move, never permanently. See [Wallet.ConfirmMove].
	IsMoved bool
	// Database, unless it is the zero value, puts a host on PostgreSQL. A single wallet cannot use it.
	Database DatabaseOptions
}

// KeyCache keeps the decrypted seed of the wallet that was last created or opened with it. While the key file
// is unchanged, it opens that wallet again without a passphrase or a key derivation. The zero value is empty.
type KeyCache = walletstore.KeyCache

// Wallet is an open wallet directory, or a wallet of a [Host]. It is safe for concurrent
// use, and only one Wallet at a time, in any process, can have a directory open.
type Wallet struct {
	host   *Host
	store  *walletstore.Store
	client *client.Client
	// operations decides what is paid and reported.
	operations  operation.Machine
	events      eventBroadcaster
	repairs     repairRecorder
	taskLocks   taskLocks
	sends       sendLog
	settlements settlementWorker

	lastTransferSize atomic.Int64
	// retainedUntil is one more than the latest generation of host.recent that has w.
	retainedUntil atomic.Uint64
	// closingCount counts the running calls of Host.CloseAccount that wait for the transfers.
	closingCount atomic.Int32
	// sendCount counts the sends that an account has stored since its load. The client's lock guards it.
	sendCount uint32
	// hasCheckedPayout means that checkPayoutCoins has succeeded. isPayout marks a result of Host.ClosedAccount.
	hasCheckedPayout atomic.Bool
	isPayout         bool
	// hasRemovedSpentCoins means that a quorum has answered for every held coin since the wallet was opened.
	hasRemovedSpentCoins atomic.Bool
	// restoreFailure is the latest one, or nil. The task lock "restore" guards it.
	restoreFailure *restoreFailure
}

// clientDriver implements client.Driver and engine.RelayDriver.
type clientDriver struct {
	group.Network
	engine.RelayDriver
	*operation.Machine
}

func newWallet(h *Host, store *walletstore.Store, entries iter.Seq[client.Entry]) *Wallet {
	w := &Wallet{host: h, store: store}
	store.OnCommit = w.publishChange
	w.connectClient(store.GetNumber(), entries)
	if store.IsAccountClosed() {
		w.client.RunLocked(func(locked client.Locked) { locked.Close(ErrAccountClosed) })
	}
	return w
}

// connectClient gives w its client, in the state that entries describe.
func (w *Wallet) connectClient(clientID uint32, entries iter.Seq[client.Entry]) {
	h := w.host
	w.repairs.wallet = w
	config := h.connection.BuildConfig(clientID, w.store.Seed)
	config.Driver = clientDriver{h.connection, h.connection, &w.operations}
	config.Observer = walletObserver{&h.answers, &w.repairs}
	config.ForEach = runInParallel
	if h.database.IsHost {
		network := walletnet.AccountNetwork{Connection: h.connection}
		config.Driver = accountDriver{clientDriver{network, h.connection, &w.operations}, w}
		config.Observer = hostedObserver{walletObserver{&h.answers, &w.repairs}}
		w.client = client.NewAccount(config, h.group.Load(), w.store.GetNumber(), entries)
		h.sentCoins.addWallet(w)
	} else {
		w.client = client.New(config, entries)
	}
	w.operations.Init(w.client, w.store)
}

// Create makes an empty wallet for servers in directory, which it creates if
// needed, and opens it. It sends nothing. It returns [ErrExists] if directory holds a wallet.
// It restricts an existing directory to its owner, and refuses one that is sticky or that it cannot restrict.
func Create(ctx context.Context, directory string, servers *fleet.Fleet, options Options) (*Wallet, error) {
	if err := createDirectory(ctx, buildStoreConfig(directory, options), servers); err != nil {
		return nil, fmt.Errorf("create wallet: %w", err)
	}
	return Open(ctx, directory, options)
}

func generateSecret() (secret [32]byte) {
	_, _ = rand.Read(secret[:]) // crypto/rand.Read never returns an error.
	return secret
}

func buildStoreConfig(directory string, options Options) walletstore.Config {
	return walletstore.Config{
		FS: fileowner.Find(directory).NewFS(directory), Directory: directory,
		Passphrase: options.Passphrase, EncryptionKey: options.EncryptionKey, KeyCache: options.KeyCache,
		IsMoved: options.IsMoved, IsReadOnly: options.IsReadOnly, Postgres: options.Database.buildConfig(),
		WitnessDirectory: walletstore.GetWitnessDirectory(),
	}
}

// Open opens the wallet in directory, with the server addresses in its
// fleet.toml. It sends nothing. The errors to expect are [ErrNotExist],
// [ErrLocked], [ErrPassphraseRequired], [ErrWrongPassphrase] and [ErrCorrupt].
// If wallet.db is a copy, it logs a warning, and the wallet has a [Gap] and reports [ErrRestoreUnfinished].
func Open(ctx context.Context, directory string, options Options) (*Wallet, error) {
	h, err := openHost(ctx, buildStoreConfig(directory, options))
	if err != nil {
		return nil, fmt.Errorf("open wallet: %w", err)
	}
	return h.ownWallet, nil
}

// ID returns the ID of a wallet of a [Host], and otherwise "".
func (w *Wallet) ID() string { return w.store.Name }

// WaitIdle waits for slow servers to get transfers that are already saved: up to 250 ms,
// or 2.25 s after one of 100,000 coins, and 3 s more for distant servers that serve.
// Until the next transfer, another call returns at once.
func (w *Wallet) WaitIdle() {
	idle := make(chan struct{})
	w.notifyIdle(func() { close(idle) })
	<-idle
}

func (w *Wallet) notifyIdle(done func()) {
	if coinCount := w.lastTransferSize.Swap(-1); coinCount >= 0 {
		w.client.WaitIdle(minIdleTimeout+time.Duration(coinCount)*idleTimeoutPerCoin, done)
	} else {
		done()
	}
}

// runOnOwnHost calls method, which affects every wallet of the host, unless w shares its host.
func (w *Wallet) runOnOwnHost(name string, method func() error) error {
	if w.ID() != "" {
		return fmt.Errorf("%w: wallet %q belongs to a host; call Host.%s", ErrInvalidRequest, w.ID(), name)
	}
	return method()
}

// Close calls [Wallet.WaitIdle], ends running calls with [ErrClosed] and releases the directory.
// For a wallet of a [Host], it returns [ErrInvalidRequest], as do Run and SetPassphrase.
func (w *Wallet) Close() error { return w.runOnOwnHost("Close", w.host.Close) }

// Run does the wallet's background work until ctx ends, and then returns nil: it
// finishes pending transfers, notices claims of sent coins, finds and repairs
// fractured coins, and follows a replaced fleet.toml. It returns early with [ErrClosed]
// or [ErrStorage], and with [ErrInvalidRequest] if another call is running.
func (w *Wallet) Run(ctx context.Context) error {
	return w.runOnOwnHost("Run", func() error {
		var background sync.WaitGroup
		defer background.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		background.Go(func() { w.learnUnitWhileEmpty(ctx) })
		return w.host.Run(ctx)
	})
}

// Fleet returns the wallet's fleet. The caller must not modify it.
func (w *Wallet) Fleet() *fleet.Fleet { return w.host.Fleet() }

// Err returns [ErrClosed] after Close, [ErrStorage] after a failed commit, [ErrAccountClosed], or nil. It does no I/O.
func (w *Wallet) Err() error {
	if w.isClosedAccount() {
		return ErrAccountClosed
	}
	return w.host.Err()
}

// SetPassphrase atomically encrypts the wallet under passphrase, or removes the
// encryption if it is empty. Earlier backups keep their own passphrase.
func (w *Wallet) SetPassphrase(passphrase string) error {
	return w.runOnOwnHost("SetPassphrase", func() error { return w.host.SetPassphrase(passphrase) })
}

// SetEncryptionKey is [Wallet.SetPassphrase] for an [Options.EncryptionKey].
// The error to expect is [ErrInvalidEncryptionKey].
func (w *Wallet) SetEncryptionKey(key []byte) error {
	return w.runOnOwnHost("SetEncryptionKey", func() error {
		if err := walletstore.CheckEncryptionKey(key); err != nil {
			return err
		}
		return w.host.database.ReplaceKeyFile("", key)
	})
}
