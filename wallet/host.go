package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/mint"
	"example.com/lodestone/internal/fleetwatch"
	"example.com/lodestone/internal/walletnet"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/internal/wire"
)

var walletIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Host is an open directory of many wallets, which share sockets, datagrams and
// disk commits. Each has its own seed, coins and history. It is safe for concurrent
// use, and only one Host at a time, in any process, can have a directory open.
//
// A [Wallet] from [Open] runs on a Host of its own.
type Host struct {
	fleetPath  string
	follower   *walletnet.Follower
	database   *walletstore.Database
	connection *walletnet.Connection
	answers    answerLog
	// mintReservations holds the IDs of the running mints.
	mintReservations mint.Reservations
	// wallets is indexed by wire.Envelope.Client. Its elements never change.
	wallets atomic.Pointer[[]*Wallet]
	closed  chan struct{}
	// restoreSignal has an element if a restore was begun since Run last looked.
	restoreSignal chan struct{}

	// isGapSpreadDue means that a call of spreadGap is scheduled. gapSpreadMutex admits one such call.
	isGapSpreadDue atomic.Bool
	gapSpreadMutex sync.Mutex
	// searchLock admits one search for the coins of all wallets.
	searchLock *semaphore.Weighted

	// replacementMutex admits one replacement of a damaged wallet.
	replacementMutex sync.Mutex

	// mutex guards the fields below, and additions to wallets.
	mutex               sync.RWMutex
	walletsByID         []*Wallet
	isRunning, isClosed bool
}

// CreateHost makes a host without wallets for servers in directory, which it creates if
// needed, and opens it. It returns [ErrExists] if directory holds a host or a wallet.
func CreateHost(ctx context.Context, directory string, servers *fleet.Fleet, options Options) (*Host, error) {
	if err := createDirectory(ctx, buildHostConfig(directory, options), servers); err != nil {
		return nil, fmt.Errorf("create host: %w", err)
	}
	return OpenHost(ctx, directory, options)
}

func buildHostConfig(directory string, options Options) walletstore.Config {
	config := buildStoreConfig(directory, options)
	config.IsHost = true
	return config
}

func createDirectory(ctx context.Context, config walletstore.Config, servers *fleet.Fleet) error {
	key := walletstore.Key{FleetID: servers.ID, Seed: generateSecret(), HasLabels: true, IsHost: config.IsHost}
	return walletstore.Create(ctx, config, &walletstore.Backup{Key: key, FleetFile: servers.Encode()})
}

// OpenHost opens the host in directory with all its wallets. It sends nothing. The errors are those of [Open].
func OpenHost(ctx context.Context, directory string, options Options) (*Host, error) {
	h, err := openHost(ctx, buildHostConfig(directory, options))
	if err != nil {
		return nil, fmt.Errorf("open host: %w", err)
	}
	return h, nil
}

func openHost(ctx context.Context, config walletstore.Config) (h *Host, err error) {
	h = &Host{fleetPath: filepath.Join(config.Directory, walletstore.FleetFileName), closed: make(chan struct{})}
	h.wallets.Store(new([]*Wallet))
	if h.database, err = walletstore.Open(ctx, config); err != nil {
		return nil, err
	}
	h.searchLock, h.restoreSignal = semaphore.NewWeighted(1), make(chan struct{}, 1)
	if err := h.connect(); err != nil {
		return nil, errors.Join(err, h.database.Close())
	}
	if err := h.loadWallets(); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	if err := h.completeGaps(); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	return h, nil
}

// loadFleet returns the fleet in the file path, which must have expectedID.
func loadFleet(path string, expectedID fleet.ID) (*fleet.Fleet, error) {
	servers, err := fleetwatch.Load(path, filepath.Dir(path), "")
	if err != nil {
		return nil, err
	}
	return servers, checkFleetID(path, servers.ID, expectedID)
}

func (h *Host) connect() error {
	servers, err := loadFleet(h.fleetPath, h.database.FleetID)
	if err != nil {
		return err
	}
	h.connection, err = walletnet.Open(servers, h.database.IsHost, func(envelope wire.Envelope) {
		if wallets := *h.wallets.Load(); int(envelope.Client) < len(wallets) {
			wallets[envelope.Client].client.HandleEnvelope(envelope)
		}
	})
	h.follower = walletnet.NewFollower(h.fleetPath, servers, h.connection.SetFleet)
	h.follower.Persist(filepath.Dir(h.fleetPath), "")
	h.answers.follower = h.follower
	return err
}

func (h *Host) loadWallets() error {
	stores, err := h.database.LoadStores()
	if err != nil {
		return err
	}
	wallets, errs := make([]*Wallet, len(stores)), make([]error, len(stores))
	runInParallel(len(stores), func(index int) {
		entries, err := readUndamagedEntries(stores[index])
		wallets[index], errs[index] = newWallet(h, uint32(index), stores[index], entries), err
	})
	h.wallets.Store(&wallets)
	h.walletsByID = slices.SortedFunc(slices.Values(wallets), func(a, b *Wallet) int { return compareID(a, b.ID()) })
	return cmp.Or(errs...)
}

func compareID(w *Wallet, id string) int { return strings.Compare(w.ID(), id) }

// CreateWallet durably adds an empty wallet. id has 1 to 64 ASCII letters, digits, dots,
// underscores and hyphens, and starts with a letter or digit. The wallet's seed derives from
// the host's key and id. The errors to expect are [ErrExists] and [ErrInvalidRequest].
//
// In a host from [RestoreHost], id may own coins, so the wallet starts with an unfinished restore.
func (h *Host) CreateWallet(ctx context.Context, id string) (*Wallet, error) {
	w, err := h.createWallet(ctx, id, false)
	if err == nil && w.client.IsRestoring() {
		h.signalRestore()
	}
	return w, err
}

func (h *Host) createWallet(ctx context.Context, id string, isRecovery bool) (w *Wallet, err error) {
	if !walletIDPattern.MatchString(id) {
		err = fmt.Errorf("%w: the ID must match %s", ErrInvalidRequest, walletIDPattern)
	} else if err = ctx.Err(); err == nil {
		w, err = h.addWallet(id, isRecovery)
	}
	if isRecovery && (errors.Is(err, ErrExists) || errors.Is(err, ErrAccountClosed)) {
		if replacement, replacementErr := h.replaceIfDamaged(id); replacement != nil || replacementErr != nil {
			w, err = replacement, replacementErr
		}
	}
	if err == nil {
		err = cmp.Or(w.store.Sync(), w.Err()) // The replacement of a closed account is closed, and serves only ClosedAccount.
	}
	if err != nil {
		return nil, fmt.Errorf("create wallet %.64q: %w", id, err)
	}
	return w, nil
}

func (h *Host) addWallet(id string, isRecovery bool) (*Wallet, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index, exists := slices.BinarySearchFunc(h.walletsByID, id, compareID)
	switch {
	case h.isClosed:
		return nil, ErrClosed
	case !exists:
	case h.walletsByID[index].store.IsAccountClosed():
		return nil, ErrAccountClosed
	default:
		return nil, ErrExists
	}
	entries := h.buildInitialEntries(isRecovery || h.getUnidentifiedDamage() != nil)
	store := h.database.NewStore(h.database.DeriveIdentity(id))
	// The commit calls the wallet from another goroutine, so the wallet must exist first.
	w := h.buildWallet(store, slices.Values(entries))
	store.Create(entries)
	return h.insertWallet(index, w), nil
}

// buildWallet returns the wallet of store, which has entries, for the next call of insertWallet. The caller holds mutex.
func (h *Host) buildWallet(store *walletstore.Store, entries iter.Seq[client.Entry]) *Wallet {
	return newWallet(h, uint32(len(*h.wallets.Load())), store, entries)
}

// insertWallet adds w at index of walletsByID. The caller holds mutex.
func (h *Host) insertWallet(index int, w *Wallet) *Wallet {
	h.walletsByID = slices.Insert(h.walletsByID, index, w)
	h.registerWallet(w)
	return w
}

// registerWallet gives w, whose client has the next ID, its replies and background work. The caller holds mutex.
func (h *Host) registerWallet(w *Wallet) {
	h.wallets.Store(new(append(*h.wallets.Load(), w)))
	if h.isRunning {
		w.client.Start()
	}
}

// Wallet returns the wallet with id. The errors are [ErrNotExist], [ErrAccountClosed], and [ErrCorrupt] for a damaged wallet.
func (h *Host) Wallet(id string) (*Wallet, error) {
	w, err := h.findAccount(id)
	if err == nil && w.store.IsAccountClosed() {
		return nil, fmt.Errorf("wallet %q: %w", id, ErrAccountClosed)
	}
	return w, err
}

// findAccount is Wallet that also returns a closed account.
func (h *Host) findAccount(id string) (*Wallet, error) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	index, exists := slices.BinarySearchFunc(h.walletsByID, id, compareID)
	if !exists {
		return nil, cmp.Or(h.getUnidentifiedDamage(), fmt.Errorf("%w with ID %.64q in this host", ErrNotExist, id))
	}
	if err := h.walletsByID[index].store.DamageErr(); err != nil {
		return nil, err
	}
	return h.walletsByID[index], nil
}

// ListWallets returns, ascending, the IDs of the open accounts that sort after after: at most limit of them, unless limit is 0.
func (h *Host) ListWallets(after string, limit int) []string {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	ids := []string{}
	start, _ := slices.BinarySearchFunc(h.walletsByID, after+"\x00", compareID)
	for _, w := range h.walletsByID[start:] {
		if w.store.IsAccountClosed() {
			continue
		}
		if ids = append(ids, w.ID()); len(ids) == limit {
			break
		}
	}
	return ids
}

// ListClosedAccounts returns, ascending, the IDs that [Host.CloseAccount] has closed.
func (h *Host) ListClosedAccounts() (ids []string) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, w := range h.walletsByID {
		if w.store.IsAccountClosed() {
			ids = append(ids, w.ID())
		}
	}
	return ids
}

// WalletCount returns the number of open accounts.
func (h *Host) WalletCount() int { return len(h.listOpenAccounts()) }

// Fleet returns the host's fleet, with the successions learned so far. The caller must not modify it.
func (h *Host) Fleet() *fleet.Fleet { return h.follower.GetFleet() }

// Err returns [ErrClosed] after Close, [ErrStorage] after a failed commit, or nil. It does no I/O.
func (h *Host) Err() error { return h.database.Err() }

// SetPassphrase is [Wallet.SetPassphrase] for all wallets of the host.
func (h *Host) SetPassphrase(passphrase string) error { return h.database.SetPassphrase(passphrase) }

// Run is [Wallet.Run] for all wallets of the host, including those created meanwhile.
func (h *Host) Run(ctx context.Context) error {
	if !h.setRunning(true) {
		return fmt.Errorf("%w: Run is already running", ErrInvalidRequest)
	}
	defer h.setRunning(false)
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers.Go(func() { h.follower.WatchFile(ctx) })
	workers.Go(func() { h.continueRestores(ctx) })
	select {
	case <-ctx.Done():
		return nil
	case <-h.closed:
		return ErrClosed
	case <-h.database.Failed():
		return h.Err()
	}
}

// setRunning starts or stops the background work of every wallet, and reports whether that was a change.
func (h *Host) setRunning(isRunning bool) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isRunning == isRunning {
		return false
	}
	h.isRunning = isRunning
	h.forEachWallet(func(w *Wallet) {
		if isRunning {
			w.client.Start()
		} else {
			w.client.Stop()
		}
	})
	return true
}

func (h *Host) forEachWallet(visit func(*Wallet)) {
	wallets := *h.wallets.Load()
	runInParallel(len(wallets), func(index int) { visit(wallets[index]) })
}

// Close is [Wallet.Close] for all wallets of the host.
func (h *Host) Close() error {
	h.mutex.Lock()
	wasClosed := h.isClosed
	h.isClosed = true
	h.mutex.Unlock()
	if wasClosed {
		return ErrClosed
	}
	var idle sync.WaitGroup
	for _, w := range *h.wallets.Load() {
		idle.Add(1)
		w.notifyIdle(idle.Done)
	}
	idle.Wait()
	close(h.closed)
	h.forEachWallet(func(w *Wallet) {
		w.client.Close()
		w.repairs.flush()
	})
	h.follower.Close()
	return errors.Join(h.connection.Close(), h.database.Close())
}
