package walletstore

import (
	"errors"
	"fmt"

	"example.com/lodestone/internal/treefile"
)

const (
	// version2FileName is the database of version 2, a bbolt file, after its migration.
	version2FileName   = databaseFileName + ".v2"
	version2BucketName = "wallets-2"
)

var errIterationStopped = errors.New("the consumer of the records has stopped")

// version2Reader converts the rows of a database of version 2 to records. It ignores
// the summaries and the index, which was not authenticated: the import rebuilds them.
type version2Reader struct {
	keys   *fileKeys
	isHost bool
	yield  func(record, error) bool
	// identityCount counts those of walletCount that had an intact header.
	walletCount, identityCount walletNumber
	// For the current wallet, stored is its header, observed describes its rows so far, and damageErr is its first damage.
	stored    *header
	observed  header
	damageErr error
}

func listVersion2Records(config *Config, key Key) records {
	return func(yield func(record, error) bool) {
		reader := version2Reader{keys: deriveFileKeys(&key.Seed), isHost: key.IsHost, yield: yield}
		err := treefile.ReadBoltBucket(config.FS, config.getPath(databaseFileName), version2BucketName, reader.readRow)
		if err == nil {
			err = reader.finishWallet()
		}
		if err == nil && reader.identityCount == 0 && (reader.walletCount > 0 || !key.IsHost) {
			err = errNoReadableWallet
		}
		if err != nil && !errors.Is(err, errIterationStopped) {
			yield(record{}, convertTreeError(err))
		}
	}
}

func (r *version2Reader) readRow(key, value []byte) error {
	number := parseWalletNumber(key)
	if len(key) < tablePrefixSize || number > r.walletCount {
		return fmt.Errorf("%w: row %x of %s belongs to no wallet", ErrCorrupt, key, databaseFileName)
	}
	if number == r.walletCount {
		if err := r.finishWallet(); err != nil {
			return err
		}
		r.walletCount, r.stored, r.observed, r.damageErr = number+1, nil, header{}, nil
	}
	if r.damageErr != nil {
		return nil
	}
	var items []record
	switch table := key[tablePrefixSize-1]; {
	case r.stored == nil:
		r.damageErr = r.keys.decodeRow(buildTablePrefix(number, tableHeader), value, func(input *decoder) {
			r.stored, r.identityCount = new(input.readHeader()), r.identityCount+1
			items = append(items, record{identity: &r.stored.Identity})
		})
	case table == tableLedger:
		r.damageErr = r.keys.decodeRow(key, value, func(input *decoder) {
			for r.observed.ledgerSize += uint64(len(input.data)); len(input.data) > 0; {
				items = append(items, record{entry: new(input.readEntry())})
			}
		})
	case table == tableOperation:
		r.damageErr = r.keys.decodeRow(key, value, func(input *decoder) {
			items = append(items, record{operation: input.readOperation()})
			r.observed.lastID = items[0].operation.ID
		})
	}
	for _, item := range items {
		if r.damageErr == nil && !r.yield(item, nil) {
			return errIterationStopped
		}
	}
	return nil
}

// finishWallet compares the rows of the current wallet, if there is one, with its header.
func (r *version2Reader) finishWallet() error {
	if r.walletCount > 0 && r.damageErr == nil && (r.observed.ledgerSize != r.stored.ledgerSize || r.observed.lastID != r.stored.lastID) {
		r.damageErr = fmt.Errorf("%w: wallet %d of %s has %d ledger bytes and last operation %d, expected %d and %d",
			ErrCorrupt, r.walletCount-1, databaseFileName, r.observed.ledgerSize, r.observed.lastID, r.stored.ledgerSize, r.stored.lastID)
	}
	if r.damageErr == nil || !r.isHost {
		return r.damageErr
	}
	if !r.yield(record{isDamaged: r.stored != nil, isUnreadableWallet: r.stored == nil}, nil) {
		return errIterationStopped
	}
	return nil
}
