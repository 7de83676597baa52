package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/claim"
	"example.com/lodestone/internal/client/group"
	"example.com/lodestone/internal/client/mint"
	"example.com/lodestone/internal/fleetwatch"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletnet"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/internal/weakmap"
	"example.com/lodestone/internal/wire"
)

var walletIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Host is an open directory of many wallets, which share sockets, datagrams and
// disk commits. Each has its own seed, coins and history. It is safe for concurrent
// use, and only one Host at a time, in any process, can have a directory open.
//
// It loads a wallet when a call needs it, and evicts an idle one. A *Wallet stays
// valid, and in memory, for as long as the caller keeps it.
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
	// wallets holds those that are in memory, by wire.Envelope.Client; see loadWallet.
	wallets weakmap.Map[Wallet]
	recent  recentWallets
	// group is nil in a directory that is not a host's.
	group atomic.Pointer[group.Group]
	// ownWallet is the only wallet of a directory that is not a host's.
	ownWallet     *Wallet
	claimWatchers [claim.KindLimit]claimWatcher
	// deliveryLocks has a lock for each addressed send that is being delivered.
	deliveryLocks taskLocks
	sentCoins     sentIndex
	// isDelivering means that EventLog.Deliver is running.
	isDelivering atomic.Bool
	// reportSource is nil outside a host.
	reportSource atomic.Pointer[client.ReportSource]
	closed       chan struct{}
	// restoreSignal has an element if a restore was begun since Run last looked.
	restoreSignal chan struct{}

	// isGapSpreadDue means that a call of spreadGap is scheduled. gapSpreadMutex admits one such call.
	isGapSpreadDue atomic.Bool
	gapSpreadMutex sync.Mutex
	// searchLock admits one search for the coins of all wallets.
	searchLock *semaphore.Weighted

	// replacementMutex admits one replacement of a damaged wallet.
	replacementMutex sync.Mutex

	// mutex excludes lookups by ID during a creation or a change of the host's gap.
	mutex sync.RWMutex
	// lifecycleMutex guards the fields below, and a load holds it for reading. isClosed changes under mutex too.
	lifecycleMutex      sync.RWMutex
	isRunning, isClosed bool
}

// CreateHost makes a host without wallets for servers in directory, which it creates if
// needed, and opens it. It returns [ErrExists] if directory holds a host or a wallet.
// With options.Database, it calls [MoveHostToDatabase] in between.
func CreateHost(ctx context.Context, directory string, servers *fleet.Fleet, options Options) (*Host, error) {
	if err := createDirectory(ctx, buildHostConfig(directory, options), servers); err != nil {
		return nil, fmt.Errorf("create host: %w", err)
	}
	if options.Database != (DatabaseOptions{}) {
		if err := MoveHostToDatabase(ctx, directory, options); err != nil {
			return nil, fmt.Errorf("%w; the directory has been created, so call MoveHostToDatabase next", err)
		}
	}
	return OpenHost(ctx, directory, options)
}

func buildHostConfig(directory string, options Options) walletstore.Config {
	config := buildStoreConfig(directory, options)
	config.IsHost, config.Acquire = true, walletstore.AcquirePostgres
	return config
}

func createDirectory(ctx context.Context, config walletstore.Config, servers *fleet.Fleet) error {
	key := walletstore.Key{FleetID: servers.ID, Seed: generateSecret(), HasLabels: true, IsHost: config.IsHost}
	return walletstore.Create(ctx, config, &walletstore.Backup{Key: key, FleetFile: servers.Encode()})
}

// OpenHost opens the host in directory. It sends nothing. The errors are those of [Open], and [ErrInDatabase].
//
// With options.Database it is a standby: it waits until it has the lease or ctx ends, also while the database is
// unreachable. It may then return [ErrDatabaseConfig], or [ErrUnavailable] if it loses the lease at once.
func OpenHost(ctx context.Context, directory string, options Options) (*Host, error) {
	open := openHost
	if options.Database != (DatabaseOptions{}) {
		open = openHostAfterStandby
	}
	h, err := open(ctx, buildHostConfig(directory, options))
	if err != nil {
		return nil, fmt.Errorf("open host: %w", err)
	}
	return h, nil
}

func openHost(ctx context.Context, config walletstore.Config) (h *Host, err error) {
	h = &Host{fleetPath: filepath.Join(config.Directory, walletstore.FleetFileName), closed: make(chan struct{})}
	h.sentCoins.payers = map[coin.ID]uint32{}
	for kind := range claim.KindLimit {
		h.claimWatchers[kind].host, h.claimWatchers[kind].kind = h, kind
	}
	if h.database, err = walletstore.Open(ctx, config); err != nil {
		return nil, err
	}
	h.searchLock, h.restoreSignal = semaphore.NewWeighted(1), make(chan struct{}, 1)
	if err := h.connect(); err != nil {
		return nil, errors.Join(err, h.database.Close())
	}
	if err := h.loadCatalog(); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	err = h.completeGaps()
	if err == nil && config.IsReadOnly {
		err = h.database.RefuseChanges()
	}
	if err != nil {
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
	servers, err := h.loadInitialFleet()
	if err != nil {
		return err
	}
	h.connection, err = walletnet.Open(servers, h.database.IsHost, func(envelope wire.Envelope) {
		if w := h.wallets.Find(envelope.Client); w != nil {
			w.client.HandleEnvelope(envelope)
		} else if g := h.group.Load(); g != nil && envelope.Client == groupClientID {
			g.HandleEnvelope(envelope)
		} else if source := h.reportSource.Load(); source != nil && envelope.Client == reportClientID {
			source.HandleEnvelope(envelope)
		}
	})
	h.follower = walletnet.NewFollower(h.fleetPath, servers, func(next *fleet.Fleet) error {
		h.shareFleet(next)
		return h.connection.SetFleet(next)
	})
	h.shareFleet(servers)
	h.follower.Persist(filepath.Dir(h.fleetPath), "")
	h.answers.follower = h.follower
	return err
}

func (h *Host) loadCatalog() (err error) {
	if err := h.database.LoadCatalog(); err != nil {
		return err
	}
	if h.database.IsHost {
		h.openReportSource()
		if err := h.openGroup(); err != nil {
			return err
		}
		return h.scrubFirstWallets()
	}
	h.ownWallet, err = h.loadWallet(0)
	return err
}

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
	var number uint32
	if !walletIDPattern.MatchString(id) {
		err = fmt.Errorf("%w: the ID must match %s", ErrInvalidRequest, walletIDPattern)
	} else if err = ctx.Err(); err == nil {
		number, err = h.addAccount(id, isRecovery)
	}
	if isRecovery && (errors.Is(err, ErrExists) || errors.Is(err, ErrAccountClosed)) {
		if replacement, isReplaced, replacementErr := h.replaceIfDamaged(id); isReplaced || replacementErr != nil {
			number, err = replacement, replacementErr
		}
	}
	if err == nil {
		w, err = h.loadRequestedWallet(number) // It waits until the wallet is durable.
	}
	if err == nil {
		err = w.Err() // The replacement of a closed account is closed, and serves only ClosedAccount.
	}
	if err != nil {
		return nil, fmt.Errorf("create wallet %.64q: %w", id, err)
	}
	return w, nil
}

// addAccount queues the creation of the wallet id, and returns its number.
func (h *Host) addAccount(id string, isRecovery bool) (uint32, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch account, exists := h.database.Catalog.FindAccount(id); {
	case h.isClosed:
		return 0, ErrClosed
	case account.IsClosed:
		return 0, ErrAccountClosed
	case exists:
		return 0, ErrExists
	}
	store := h.database.NewStore(h.database.DeriveIdentity(id))
	store.Create(h.buildInitialEntries(isRecovery || h.database.Catalog.GetUnnamedDamage() != nil))
	return store.GetNumber(), nil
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
	if err := h.Err(); errors.Is(err, ErrUnavailable) {
		return nil, err
	}
	h.mutex.RLock()
	account, exists := h.database.Catalog.FindAccount(id)
	h.mutex.RUnlock()
	switch {
	case id == "" && h.ownWallet != nil:
		return h.ownWallet, nil
	case exists:
		return h.loadRequestedWallet(account.Number)
	default:
		missingErr := fmt.Errorf("%w with ID %.64q in this host", ErrNotExist, id)
		return nil, cmp.Or(h.database.Catalog.GetUnnamedDamage(), missingErr)
	}
}

// ListWallets returns, ascending, the IDs of the open accounts that sort after after: at most limit of them, unless limit is 0.
func (h *Host) ListWallets(after string, limit int) []string {
	return h.database.Catalog.ListOpenNames(after, limit)
}

// ListClosedAccounts returns, ascending, the IDs that [Host.CloseAccount] has closed.
func (h *Host) ListClosedAccounts() (ids []string) {
	catalog := &h.database.Catalog
	for _, number := range catalog.SelectAccounts(func(a *walletstore.Account) bool { return a.IsClosed }) {
		ids = append(ids, catalog.GetAccount(number).Name)
	}
	slices.Sort(ids)
	return ids
}

// WalletCount returns the number of open accounts.
func (h *Host) WalletCount() int { return h.database.Catalog.GetTotals().AccountCount }

// Fleet returns the host's fleet, with the successions learned so far. The caller must not modify it.
func (h *Host) Fleet() *fleet.Fleet { return h.follower.GetFleet() }

// Err returns [ErrClosed] after Close, [ErrStorage] after a failed commit, or nil. It does no I/O.
// On PostgreSQL it returns [ErrUnavailable] from the loss of the lease on, and Run then returns that too. Methods
// without an error result, such as Balance, show an outdated state from then on, so check Err after them.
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
	if h.database.IsHost {
		h.group.Load().Start()
		defer h.group.Load().Stop()
		workers.Go(func() { h.resumeTransfers(ctx) })
		workers.Go(func() { h.scrubLaterWallets(ctx) })
		for kind := range claim.KindLimit {
			workers.Go(func() { h.claimWatchers[kind].runChecks(ctx) })
		}
	}
	select {
	case <-ctx.Done():
		return nil
	case <-h.closed:
		return ErrClosed
	case <-h.database.Failed():
		return h.Err()
	}
}

// resumeTransfers loads the wallets with pending transfers, which then stay in memory until those end.
func (h *Host) resumeTransfers(ctx context.Context) {
	for numbers := h.selectAccounts(hasUnfinishedTransfers); ; {
		var firstErr error
		numbers = slices.DeleteFunc(numbers, func(number uint32) bool {
			if ctx.Err() != nil {
				return true
			}
			_, err := h.loadWalletInService(number)
			firstErr = cmp.Or(firstErr, err)
			return err == nil
		})
		if len(numbers) == 0 || h.Err() != nil {
			return
		}
		slog.Warn("wallets with pending transfers did not load, and will be read again",
			"wallet_count", len(numbers), "error", firstErr)
		waitFor(ctx, restoreRetryInterval)
	}
}

func hasUnfinishedTransfers(a *walletstore.Account) bool {
	return a.IntentCount > 0 || a.GetAmounts().Reserved > 0
}

// setRunning starts or stops the background work of the wallets, and reports whether that was a change.
func (h *Host) setRunning(isRunning bool) bool {
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.isRunning == isRunning {
		return false
	}
	h.isRunning = isRunning
	h.visitLoadedWallets(func(w *Wallet) {
		if isRunning {
			w.startBackgroundWork()
		} else {
			w.client.Stop()
		}
	})
	return true
}

// Close is [Wallet.Close] for all wallets of the host.
func (h *Host) Close() error {
	h.mutex.Lock()
	h.lifecycleMutex.Lock()
	wasClosed := h.isClosed
	h.isClosed = true
	h.lifecycleMutex.Unlock()
	h.mutex.Unlock()
	if wasClosed {
		return ErrClosed
	}
	var idle sync.WaitGroup
	for w := range h.wallets.ListValues() {
		if !errors.Is(h.Err(), ErrUnavailable) { // Without the lease no transfer can finish.
			idle.Add(1)
			w.notifyIdle(idle.Done)
		}
	}
	idle.Wait()
	close(h.closed)
	if g := h.group.Load(); g != nil {
		g.Close()
	}
	h.visitLoadedWallets(func(w *Wallet) {
		w.client.Close()
		w.repairs.flush()
	})
	if source := h.reportSource.Load(); source != nil {
		source.Close()
	}
	h.recent.releaseWallets()
	h.follower.Close()
	return errors.Join(h.connection.Close(), h.database.Close())
}
