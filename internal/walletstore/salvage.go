package walletstore

import (
	"errors"
	"maps"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/treefile"
)

// salvageRows returns, by row ID, the authentic rows from start up to end, also those of damaged pages.
func salvageRows[Row any](t transaction, start, end []byte, decode func(*decoder) Row) (rows map[uint64]Row, isDamaged bool, err error) {
	rows = map[uint64]Row{}
	isDamaged, err = rowstore.Salvage(t.rows, start, end, func(key, value []byte, isVerified bool) {
		var row Row
		if t.keys.decodeRow(key, value, func(input *decoder) { row = decode(input) }) != nil {
			return
		}
		id := uint64(0)
		if len(key) > tablePrefixSize {
			id = parseRowID(key)
		}
		if _, exists := rows[id]; isVerified || !exists {
			rows[id] = row
		}
	})
	return rows, isDamaged, err
}

func salvageTable[Row any](t transaction, number walletNumber, table byte, decode func(*decoder) Row) (rows []Row, isDamaged bool, err error) {
	rowsByID, isDamaged, err := salvageRows(t, buildTablePrefix(number, table), buildTablePrefix(number, table+1), decode)
	for _, id := range slices.Sorted(maps.Keys(rowsByID)) {
		rows = append(rows, rowsByID[id])
	}
	return rows, isDamaged, err
}

// salvageIdentity sets the Identity of s from what remains of its header and of its row in the catalog.
func (s *Store) salvageIdentity(t transaction) error {
	headers, _, headerErr := salvageTable(t, s.number, tableHeader, (*decoder).readHeader)
	names, _, catalogErr := salvageRows(t, buildNameKey(s.number), buildNameKey(s.number+1), func(input *decoder) Identity {
		var account Account
		if input.readAccount(&account) {
			return account.getIdentity()
		}
		identity := s.database.DeriveIdentity(account.Name)
		identity.isClosed = account.IsClosed
		return identity
	})
	s.Identity = names[uint64(s.number)]
	isClosed := s.isClosed
	if len(headers) > 0 {
		s.Identity = headers[0].Identity
	}
	s.isAccountClosed.Store(isClosed || s.isClosed)
	return errors.Join(headerErr, catalogErr)
}

// Replace durably creates a wallet with what remains of the damaged hosted wallet s, and with an unfinished restore.
// It returns that wallet's Store. It holds the history in memory, and writes it in one commit.
func (s *Store) Replace() (*Store, error) {
	salvaged, err := s.salvage()
	if err == nil {
		err = s.database.RefuseKeys(salvaged.lostKeys)
	}
	if err != nil {
		return nil, err
	}
	salvaged.entries = append(salvaged.entries, buildReplacementGap().buildEntry())
	salvaged.replaced = s
	replacement := s.database.NewStore(s.GetCurrentIdentity())
	replacement.create(salvaged)
	return replacement, replacement.Sync()
}

// markReplaced gives the wallet number an unfinished restore, since it returns to service if its replacement loses its name.
// It ignores damage of the header or the ledger, since a load of that wallet meets it too.
func (t transaction) markReplaced(number walletNumber) error {
	gap := buildReplacementGap()
	err := convertTreeError(t.rows.RunAtomically(func() error { return t.beginRestore(number, gap) }))
	if errors.Is(err, ErrCorrupt) {
		err = convertTreeError(t.rows.RunAtomically(func() error {
			h, err := t.readHeader(number)
			if err != nil {
				return err
			}
			return t.appendRestoreStart(number, &h, nil, gap)
		}))
	}
	if errors.Is(err, ErrCorrupt) {
		return nil
	}
	return err
}

// salvage returns the rows of s that no damage has hit, made consistent with each other. Without damage that is the whole wallet.
func (s *Store) salvage() (*content, error) {
	if err := s.Sync(); err != nil && !errors.Is(err, ErrCorrupt) {
		return nil, err
	}
	// The log is read first, so that each of its tags is of a commit that the view includes.
	loggedTags, logErr := s.database.file.listTags()
	var salvaged content
	var ledgerRows [][]client.Entry
	var isLedgerDamaged, isHistoryDamaged bool
	err := s.database.file.view(func(t transaction) error {
		var ledgerErr, historyErr error
		headers, _, headerErr := salvageTable(t, s.number, tableHeader, (*decoder).readHeader)
		ledgerRows, isLedgerDamaged, ledgerErr = salvageTable(t, s.number, tableLedger, (*decoder).readLedgerRow)
		salvaged.operations, isHistoryDamaged, historyErr = salvageOperations(t, s.number)
		if len(headers) > 0 {
			salvaged.lastID = headers[0].lastID
		}
		isLedgerDamaged = isLedgerDamaged || len(headers) == 0 || headers[0].ledgerRowCount != uint64(len(ledgerRows))
		return errors.Join(headerErr, ledgerErr, historyErr)
	})
	if err != nil {
		return nil, err
	}
	if count := len(salvaged.operations); count > 0 {
		salvaged.lastID = max(salvaged.lastID, salvaged.operations[count-1].ID)
	}
	if isHistoryDamaged && logErr != nil {
		return nil, convertTreeError(logErr)
	}
	entries := slices.Concat(ledgerRows...)
	if isLedgerDamaged {
		entries = completeEntries(entries, salvaged.operations)
	}
	replayed := replayEntries(&s.Seed, slices.Values(entries))
	if salvaged.entries = replayed.GetEntries(); !isLedgerDamaged && !isHistoryDamaged {
		return &salvaged, nil
	}
	if !isHistoryDamaged {
		loggedTags = treefile.TagCounts{}
	}
	for _, tag := range s.listTags(salvaged.operations...) {
		loggedTags[tag] = max(loggedTags[tag], 1) // The reconciliation may remove its operation.
	}
	salvaged.reconcile(&s.Seed, replayed)
	salvaged.lostKeys = s.selectMissingTags(loggedTags, salvaged.operations)
	if s.database.IsHost {
		salvaged.unconfirmCoins()
	}
	return &salvaged, nil
}

// unconfirmCoins makes every server unconfirmed for the held coins of c. The
// repairs of a host may have missed them, and no later one repeats those recoveries.
func (c *content) unconfirmCoins() {
	for index := range c.entries {
		if c.entries[index].Kind == client.EntrySaved {
			c.entries[index].UnconfirmedServers = quorum.Size(coin.MaxServers).All()
		}
	}
}

func (d *decoder) readLedgerRow() (entries []client.Entry) {
	for len(d.data) > 0 {
		entries = append(entries, d.readEntry())
	}
	return entries
}

// completeEntries returns entries, of which some are lost, followed by those that operations imply.
// The restore then removes any coin whose spend is in neither.
func completeEntries(entries []client.Entry, operations []*Operation) []client.Entry {
	sent := slices.DeleteFunc(slices.Clone(entries), func(entry client.Entry) bool { return entry.Kind != client.EntrySent })
	addHolding := func(version coin.Version, value coin.Value) {
		entries = append(entries, client.Entry{
			Kind: client.EntryAdopted, Version: version, Value: value,
			UnconfirmedServers: quorum.Size(coin.MaxServers).All(),
		})
	}
	for _, operation := range operations {
		isIncoming := operation.Kind == KindReceive || operation.Kind == KindMint
		for index, item := range operation.Coins {
			switch {
			case operation.Kind == KindRepair:
			case item.Status.IsCredit():
				addHolding(operation.GetSpentVersion(index).Next(), item.Value)
			case item.Status == StatusGone && !isIncoming:
				entries = append(entries, client.Entry{Kind: client.EntrySpent, Version: item.Version})
			case item.Status == StatusOpen && operation.Kind == KindSend:
				addHolding(item.Version, item.Value)
				sent = append(sent, client.Entry{Kind: client.EntrySent, Version: item.Version})
			}
		}
	}
	return append(entries, sent...)
}
