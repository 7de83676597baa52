package walletstore

import (
	"bytes"
	"context"
	"crypto/cipher"
	"errors"
	"iter"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/migrate/walletformat"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/treefile"
)

func newEarlierReader(key Key) *walletformat.Reader {
	return &walletformat.Reader{
		FleetID: key.FleetID, Seed: key.Seed, HasLabels: key.HasLabels, IsHost: key.IsHost, ParseEntry: ParseEntry,
		DeriveAEAD: func(info string) cipher.AEAD { return deriveAEAD(&key.Seed, info) },
	}
}

func (c *Config) newEarlierDirectory(key Key) *walletformat.Directory {
	return &walletformat.Directory{
		Reader: newEarlierReader(key), FS: c.FS, Path: c.Directory,
		Preserve: func(name string) error { return preserveFiles(c, name) },
	}
}

// migrateAndOpenFile opens the database of config, which it first gives the current format.
func migrateAndOpenFile(ctx context.Context, config *Config, key Key) (*file, error) {
	directory := config.newEarlierDirectory(key)
	directory.Import = func(tree *treefile.File, earlier walletformat.Records) error {
		content := &Backup{Key: key, records: convertRecords(earlier, convertTreeError)}
		return buildImport(ctx, content, func(*importer) error { return config.createRollbackRecord() })(tree)
	}
	opened, err := wrapTree(config, &key.Seed, directory.OpenDatabase)
	if errors.Is(err, treefile.ErrLostCommit) && config.SkipsLostCommit && config.IsReadOnly {
		opened, err = wrapTree(config, &key.Seed, func() (*treefile.File, error) {
			return treefile.OpenWithoutLostCommits(config.FS, config.getPath(databaseFileName))
		})
	}
	if err != nil {
		return nil, err
	}
	err = opened.tree.Upgrade(func(rows *treefile.Transaction) error {
		err := transaction{rowstore.TreeRows{Transaction: rows}, opened.keys}.upgradeWallets(directory.Reader)
		if err != nil {
			return err
		}
		return config.createRollbackRecord()
	})
	// The file may be another key's, so it keeps its format. Loading or salvaging it reports the damage.
	if errors.Is(err, errNoReadableWallet) {
		err = config.createRollbackRecord()
	}
	if err != nil {
		return nil, errors.Join(convertTreeError(err), opened.tree.Close())
	}
	return opened, nil
}

// upgradeWallets rewrites the rows of an earlier release's tree file that the current format would misread.
// It leaves damaged rows as they are.
func (t transaction) upgradeWallets(reader *walletformat.Reader) error {
	walletCount := walletNumber(t.rows.Sequence())
	isKeyConfirmed := walletCount == 0
	for number := range walletCount {
		var h header
		var ids []uint64
		err := t.runUnlessDamaged(func() (err error) {
			h, err = t.readHeader(number)
			isKeyConfirmed = isKeyConfirmed || err == nil
			for _, term := range walletformat.UnfinishedTerms {
				ids = append(ids, t.listIndexedIDs(number, term)...)
			}
			return err
		})
		slices.Sort(ids)
		for _, id := range slices.Compact(ids) {
			err = errors.Join(err, t.runUnlessDamaged(func() error { return t.upgradeOperation(reader, number, &h, id) }))
		}
		if err != nil {
			return err
		}
	}
	if !isKeyConfirmed {
		return errNoReadableWallet
	}
	return nil
}

// runUnlessDamaged calls change. If that meets damage, it undoes the change and returns nil.
func (t transaction) runUnlessDamaged(change func() error) error {
	if err := convertTreeError(t.rows.RunAtomically(change)); !errors.Is(err, ErrCorrupt) {
		return err
	}
	return nil
}

// upgradeOperation rewrites operation id and its index rows, unless they already have the current format.
func (t transaction) upgradeOperation(reader *walletformat.Reader, number walletNumber, h *header, id uint64) error {
	var row []byte
	err := t.readRow(buildRowKey(number, tableOperation, id), func(input *decoder) { row, input.data = input.data, nil })
	if err != nil {
		return err
	}
	earlier, err := reader.ParseOperation(row, func() (iter.Seq[client.Entry], error) { return t.readEntries(number, h) })
	if err != nil {
		return err
	}
	operation := convertOperation(earlier)
	terms := listHeadTerms(operation)
	for _, term := range slices.Concat(terms, earlier.StoredTerms) {
		switch key, isExpected := t.keys.buildIndexKey(number, term, id), slices.Contains(terms, term); {
		case isExpected == t.hasRow(key):
		case isExpected:
			err = errors.Join(err, t.rows.Put(key, nil))
		default:
			err = errors.Join(err, t.rows.Delete(key))
		}
	}
	if err != nil || bytes.Equal(row, appendOperation(nil, operation)) {
		return err
	}
	return t.putOperationRow(number, operation)
}

func (t transaction) hasRow(key []byte) bool {
	for range t.rows.Ascend(key, append(slices.Clip(key), 0)) {
		return true
	}
	return false
}

// convertRollbackRecord returns text in the current format if it is the rollback record of an earlier release.
func convertRollbackRecord(text []byte) (record rollbackRecord, isEarlier bool) {
	earlier, isEarlier := walletformat.ParseRollbackRecord(text)
	if !isEarlier {
		return record, false
	}
	record = rollbackRecord{Version: rollbackFileVersion, LostKeys: earlier.LostKeys}
	if earlier.IsRestoreDue {
		record.beginGap(ledger.CauseOlderCopy, true)
	}
	return record, true
}

// convertRecords returns the records of an earlier format in the current one. It passes their error to convertError.
func convertRecords(earlier walletformat.Records, convertError func(error) error) records {
	return func(yield func(record, error) bool) {
		var lastID uint64
		for source, err := range earlier {
			if err != nil {
				yield(record{}, convertError(err))
				return
			}
			item := convertRecord(source)
			if item.operation != nil {
				lastID = item.operation.ID
			} else if source.Remainder != 0 {
				item.operation = buildRemainder(int64(source.Remainder), lastID)
			}
			if !yield(item, nil) {
				return
			}
		}
	}
}

func convertRecord(source walletformat.Record) record {
	item := record{entry: source.Entry, isDamaged: source.IsDamaged, isUnreadableWallet: source.IsUnreadableWallet}
	switch identity := source.Identity; {
	case identity != nil:
		item.identity = &Identity{
			Name: identity.Name, Seed: identity.Seed, HasLabels: identity.HasLabels, isClosed: identity.IsClosed,
		}
	case source.Operation != nil:
		item.operation = convertOperation(source.Operation)
	case source.LostKeys != nil:
		item.lostKeys = splitTags(source.LostKeys)
	}
	return item
}

// convertOperation returns an operation of any earlier release in the current format.
func convertOperation(earlier *walletformat.Operation) *Operation {
	operation := &Operation{
		ID: earlier.ID, Kind: OperationKind(earlier.Kind), ResultState: ResultState(earlier.ResultState),
		Time: convertTime(earlier.Time), ClaimTime: convertTime(earlier.ClaimTime),
		Key: earlier.Key, RequestDigest: earlier.RequestDigest, Servers: quorum.Set(earlier.Servers),
		BalanceChange: int64(earlier.BalanceChange), UncertainCount: int64(earlier.UncertainCount),
	}
	for _, item := range earlier.Coins {
		operation.AddCoin(OperationCoin{Version: item.Version, Status: CoinStatus(item.Status)})
	}
	return operation
}

// convertTime returns the zero time for 0.
func convertTime(unixMilliseconds int64) time.Time {
	if unixMilliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilliseconds).UTC()
}
