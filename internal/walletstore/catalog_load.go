package walletstore

import (
	"errors"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
)

// catalogChunkSize is the number of accounts that one transaction of LoadCatalog reads or writes.
const catalogChunkSize = 4096

// LoadCatalog fills d.Catalog in a host. It must be called once, before [Database.OpenStore] and [Store.Create].
// It reads one row for each wallet. It replays the ledger of a wallet whose row has no summary, as after an upgrade,
// a restore or a gap, and stores that summary.
func (d *Database) LoadCatalog() error {
	hasIndex := false
	err := d.file.view(func(t transaction) (err error) {
		d.storeCount = walletNumber(t.rows.Sequence())
		err = d.eventLog.load(t)
		if err == nil && d.IsHost {
			hasIndex, err = d.coinIndex.load(t)
		}
		return err
	})
	if err != nil || !d.IsHost {
		return d.config.addRecoveryAdvice(err)
	}
	loader := catalogLoader{database: d, hasIndex: hasIndex}
	for server := range loader.incarnations {
		loader.incarnations[server] = math.MaxUint32
	}
	// The spare capacity postpones the copy by which a creation would stall every request.
	loader.accounts = make([]Account, d.storeCount, d.storeCount+d.storeCount/4)
	var chunks errgroup.Group
	chunks.SetLimit(runtime.GOMAXPROCS(0))
	for start := walletNumber(0); start < d.storeCount; start += catalogChunkSize {
		chunks.Go(func() error { return loader.loadChunk(start, min(start+catalogChunkSize, d.storeCount)) })
	}
	if err := chunks.Wait(); err != nil {
		return d.config.addRecoveryAdvice(err)
	}
	if d.storeCount > 0 && !slices.ContainsFunc(loader.accounts, func(a Account) bool { return a.Name != "" }) {
		return d.config.addRecoveryAdvice(errNoReadableWallet)
	}
	d.Catalog.setAccounts(loader.accounts)
	for _, number := range d.Catalog.SelectAccounts(func(a *Account) bool { return a.IsDamaged }) {
		logDamage(loader.accounts[number].Name, d.Catalog.getDamageErr(number))
	}
	if err := d.refuseKeysOfUnnamedWallets(); err != nil {
		return err
	}
	return loader.storeSummaries()
}

// catalogLoader is the state of one call of LoadCatalog.
type catalogLoader struct {
	database *Database
	// hasIndex is false if the coin index has no row. No stored summary counts then.
	hasIndex bool
	accounts []Account

	// mutex guards the fields below, and Database.salvagedStores.
	mutex sync.Mutex
	// replayed lists the accounts whose summaries come from their ledgers.
	replayed []uint32
	// incarnations holds each server's lowest handled incarnation among those of replayed that hold coins.
	incarnations [coin.MaxServers]uint32
}

// visitCatalog calls visit with each account from start up to end whose row is authentic and has a summary.
func (t transaction) visitCatalog(start, end walletNumber, visit func(*Account)) {
	var account Account
	hasSummary := false
	decode := func(input *decoder) { hasSummary = input.readAccount(&account) }
	for key, value := range t.rows.Ascend(buildNameKey(start), buildNameKey(end)) {
		account.Number = uint32(parseRowID(key))
		if t.keys.decodeRow(key, value, decode) == nil && hasSummary {
			visit(&account)
		}
	}
}

// loadChunk fills the accounts from start up to end.
func (l *catalogLoader) loadChunk(start, end walletNumber) error {
	hasSummary := make([]bool, end-start)
	err := l.database.file.view(func(t transaction) error {
		t.visitCatalog(start, end, func(account *Account) {
			l.accounts[account.Number], hasSummary[walletNumber(account.Number)-start] = *account, l.hasIndex
		})
		return nil
	})
	if errors.Is(err, ErrCorrupt) {
		err = nil // The headers and ledgers have what the unread rows had.
	}
	for number := start; number < end && err == nil; number++ {
		if !hasSummary[number-start] {
			err = l.replayAccount(number)
		}
		l.accounts[number].Number = uint32(number)
	}
	return err
}

// replayAccount fills an account from its header and ledger or, if they are damaged, with what remains of its identity.
func (l *catalogLoader) replayAccount(number walletNumber) error {
	d, account := l.database, &l.accounts[number]
	var replayed *ledger.Ledger
	var h header
	err := d.file.view(func(t transaction) (err error) {
		h, err = t.readHeader(number)
		if err == nil {
			replayed, err = t.readLedger(number, &h)
		}
		return err
	})
	*account = Account{}
	if errors.Is(err, ErrCorrupt) {
		return l.salvageAccount(number, err)
	} else if err != nil {
		return err
	}
	account.setIdentity(h.Identity)
	account.AccountSummary = summarizeWallet(&h, replayed)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.replayed = append(l.replayed, uint32(number))
	if account.countHeldCoins() > 0 {
		for server, handled := range replayed.ListHandled() {
			l.incarnations[server] = min(l.incarnations[server], handled)
		}
	}
	return nil
}

func (l *catalogLoader) salvageAccount(number walletNumber, cause error) error {
	d, account := l.database, &l.accounts[number]
	store := &Store{database: d, number: number}
	if err := d.file.view(store.salvageIdentity); err != nil {
		return err
	}
	account.setIdentity(store.GetCurrentIdentity())
	account.IsDamaged = true
	d.Catalog.markDamaged(uint32(number), store.describeDamage(cause))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if store.Name != "" {
		d.salvagedStores = append(d.salvagedStores, store)
	}
	return nil
}

// storeSummaries stores the summaries of the replayed accounts. The coin index lacks their coins, so it first
// raises the floor of the index above their stamps.
func (l *catalogLoader) storeSummaries() error {
	d, floor := l.database, uint64(1)
	if l.hasIndex && len(l.replayed) == 0 || !d.coinIndex.isUsable.Load() {
		return nil
	}
	slices.Sort(l.replayed)
	for _, number := range l.replayed {
		floor = max(floor, uint64(l.accounts[number].newestStamp)+1)
	}
	if len(l.replayed) > catalogChunkSize {
		slog.Info("indexing the wallets of the host", "wallet_count", len(l.replayed))
	}
	err := d.file.update(func(t transaction) error {
		if !l.hasIndex {
			if err := t.putInitialIncarnations(l.incarnations); err != nil {
				return err
			}
		}
		return d.coinIndex.raiseFloor(t, floor)
	})
	for numbers := range slices.Chunk(l.replayed, catalogChunkSize) {
		if err != nil || !d.coinIndex.isUsable.Load() {
			break
		}
		err = d.file.update(func(t transaction) (err error) {
			for index := 0; index < len(numbers) && err == nil; index++ {
				err = t.putAccount(&l.accounts[numbers[index]], true)
			}
			return err
		})
	}
	return err
}
