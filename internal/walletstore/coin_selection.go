package walletstore

import (
	"errors"
	"slices"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

const (
	// maxSeenCoins bounds the memory of a selection to about 80 MiB. Beyond it the selection reads the ledgers.
	maxSeenCoins = 4 << 20
	// maxRowsPerView keeps the transactions of a selection short.
	maxRowsPerView = 256
)

// accountCoin names a coin in one wallet.
type accountCoin struct {
	account uint32
	coin    coin.ID
}

// Selection lists some of the held coins of a host, each once and in no order. A coin may have
// left its wallet since the first call of Next. It is for one goroutine.
type Selection struct {
	database   *Database
	minStamp   replica.Stamp
	isIncluded func(*Account) bool
	// isUnconfirmedOnly omits the coins that have no unconfirmed server.
	isUnconfirmedOnly bool

	stage selectionStage
	// The rows of the index from firstRow up to endRow are unread. seen holds the coins that later rows have decided.
	firstRow, endRow uint64
	seen             map[accountCoin]struct{}
	// accounts lists those whose ledgers are unread.
	accounts []uint32
}

type selectionStage uint8

const (
	stageStart selectionStage = iota
	stageIndex
	stageLedgers
)

// SelectCoins selects the coins with a stamp of at least minStamp in the accounts for which isIncluded is true. They
// have no UnconfirmedServers. It reads the coin index, or the ledgers if the index does not reach back to minStamp.
// isIncluded is as for [Catalog.SelectAccounts].
func (d *Database) SelectCoins(minStamp replica.Stamp, isIncluded func(*Account) bool) *Selection {
	return &Selection{database: d, minStamp: minStamp, isIncluded: isIncluded}
}

// SelectUnconfirmedCoins selects the coins that have UnconfirmedServers. It reads only the ledgers that have any.
func (d *Database) SelectUnconfirmedCoins(isIncluded func(*Account) bool) *Selection {
	return &Selection{database: d, isIncluded: isIncluded, isUnconfirmedOnly: true}
}

// SelectAccountCoins selects all held coins of the accounts from firstAccount on for which isIncluded is true.
// It reads their ledgers, so each page holds whole accounts, and the pages ascend by account.
func (d *Database) SelectAccountCoins(firstAccount uint32, isIncluded func(*Account) bool) *Selection {
	s := d.SelectCoins(0, func(a *Account) bool { return a.Number >= firstAccount && isIncluded(a) })
	s.startLedgers()
	return s
}

// Next returns about limit further coins, or none at the end. It includes the readable coins of a damaged wallet,
// since one with an intact ledger is in service again after the next start.
// After an error s must not be used again.
func (s *Selection) Next(limit int) (coins []ledger.HeldCoin, err error) {
	for len(coins) < limit && err == nil {
		switch {
		case s.stage == stageStart:
			err = s.start()
		case s.stage == stageIndex && s.endRow > s.firstRow:
			coins, err = s.readIndex(coins, limit)
		case s.stage == stageLedgers && len(s.accounts) > 0:
			coins, err = s.readLedger(coins)
		default:
			return coins, nil
		}
	}
	return coins, err
}

func (s *Selection) start() error {
	var state indexState
	err := s.database.file.view(func(t transaction) (err error) {
		state, s.endRow, err = t.readLastIndexRow()
		return err
	})
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	s.stage, s.firstRow, s.seen = stageIndex, state.firstRow, map[accountCoin]struct{}{}
	if err != nil || s.endRow == 0 || uint64(s.minStamp) < state.floor || !s.database.coinIndex.isUsable.Load() {
		s.startLedgers()
	}
	return nil
}

func (s *Selection) startLedgers() {
	s.stage = stageLedgers
	s.accounts = s.database.Catalog.SelectAccounts(func(a *Account) bool {
		hasCandidates := a.countHeldCoins() > 0 && a.newestStamp >= s.minStamp
		return hasCandidates && (a.Suspect > 0 || !s.isUnconfirmedOnly) && s.isIncluded(a)
	})
}

// readIndex appends the coins of some more rows. If a row is damaged, or has been truncated, s turns to the ledgers.
func (s *Selection) readIndex(coins []ledger.HeldCoin, limit int) ([]ledger.HeldCoin, error) {
	start, previousEnd, previousCount := max(s.firstRow, s.endRow-min(s.endRow, maxRowsPerView)), s.endRow, len(coins)
	var changes []coinChange
	err := s.database.file.view(func(t transaction) error {
		for key, value := range t.rows.Descend(buildCoinIndexKey(start), buildCoinIndexKey(s.endRow)) {
			var state indexState
			err := t.keys.decodeRow(key, value, func(input *decoder) {
				for state, changes = input.readIndexState(), changes[:0]; len(input.data) > 0; {
					changes = append(changes, input.readCoinChange())
				}
			})
			if err != nil || parseRowID(key) != s.endRow-1 {
				return ErrCorrupt
			}
			coins, s.endRow = s.appendNewestChanges(coins, changes), s.endRow-1
			if state.newestStamp < s.minStamp {
				s.endRow = s.firstRow
			}
			if s.endRow == s.firstRow || len(coins) >= limit {
				break
			}
		}
		return nil
	})
	if errors.Is(err, ErrCorrupt) || err == nil && (s.endRow == previousEnd || len(s.seen) > maxSeenCoins) {
		s.startLedgers()
		err = nil
	}
	return coins[:previousCount+len(s.deleteExcluded(coins[previousCount:]))], err
}

// appendNewestChanges appends the held coins of one row that no later change has decided.
func (s *Selection) appendNewestChanges(coins []ledger.HeldCoin, changes []coinChange) []ledger.HeldCoin {
	for index := len(changes) - 1; index >= 0; index-- {
		change := &changes[index]
		if change.GetNewestStamp() < s.minStamp {
			continue
		}
		seenCount := len(s.seen)
		s.seen[accountCoin{change.Account, change.Coin}] = struct{}{}
		if len(s.seen) > seenCount && !change.hasLeft {
			coins = append(coins, change.HeldCoin)
		}
	}
	return coins
}

func (s *Selection) deleteExcluded(coins []ledger.HeldCoin) []ledger.HeldCoin {
	catalog := &s.database.Catalog
	catalog.mutex.RLock()
	defer catalog.mutex.RUnlock()
	return slices.DeleteFunc(coins, func(held ledger.HeldCoin) bool {
		account := &catalog.accounts[held.Account]
		return account.isReplaced || account.Name == "" || !s.isIncluded(account)
	})
}

// readLedger appends the coins of the next account.
func (s *Selection) readLedger(coins []ledger.HeldCoin) ([]ledger.HeldCoin, error) {
	number := s.accounts[0]
	s.accounts = s.accounts[1:]
	store, err := s.database.OpenStore(number)
	if err != nil {
		return coins, err
	}
	entries, err := store.ReadEntries()
	if errors.Is(err, ErrCorrupt) {
		return coins, nil
	} else if err != nil {
		return coins, err
	}
	for held := range replayLedger(entries).ListHeldCoins() {
		if !s.isUnconfirmedOnly {
			held.UnconfirmedServers = 0
		}
		_, isSeen := s.seen[accountCoin{number, held.Coin}]
		if !isSeen && held.GetNewestStamp() >= s.minStamp && (held.UnconfirmedServers != 0 || !s.isUnconfirmedOnly) {
			held.Account = number
			coins = append(coins, held)
		}
	}
	return coins, nil
}
