package walletformat

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
)

const (
	walletBucketName = "wallets-2"
	// A key is a wallet's number, a table byte and a suffix.
	walletNumberSize = 4
	tablePrefixSize  = walletNumberSize + 1
	tableHeader      = 1
	tableLedger      = 2
	tableOperation   = 3
)

// walletTotals is what the header of a wallet states about its other rows.
type walletTotals struct{ ledgerSize, lastID uint64 }

// rowConverter converts the rows of a bbolt database to records. It ignores the summaries and the index,
// which was not authenticated: the import rebuilds them.
type rowConverter struct {
	*Reader
	path  string
	aead  cipher.AEAD
	yield func(Record, error) bool
	// identityCount counts those of walletCount that had an intact header.
	walletCount, identityCount uint32
	// For the current wallet, stored is from its header, observed from its rows so far, and damageErr its first damage.
	stored    *walletTotals
	observed  walletTotals
	damageErr error
}

// listBoltRecords returns the content of the database of version 2 at path.
func (r *Reader) listBoltRecords(fileSystem vfs.FS, path string) Records {
	return r.correctRecords(func(yield func(Record, error) bool) {
		c := rowConverter{Reader: r, path: path, aead: r.DeriveAEAD("lodestone wallet rows v2"), yield: yield}
		err := readBoltBucket(fileSystem, path, walletBucketName, c.convertRow)
		if err == nil {
			err = c.finishWallet()
		}
		if err == nil && c.identityCount == 0 && (c.walletCount > 0 || !r.IsHost) {
			err = describeDamage(path, "no wallet is readable, so it is damaged or from another key file")
		}
		if err != nil && !errors.Is(err, errIterationStopped) {
			yield(Record{}, err)
		}
	})
}

func (c *rowConverter) convertRow(key, value []byte) error {
	if len(key) < tablePrefixSize || binary.BigEndian.Uint32(key) > c.walletCount {
		return describeDamage(c.path, "row %x belongs to no wallet", key)
	}
	if binary.BigEndian.Uint32(key) == c.walletCount {
		if err := c.finishWallet(); err != nil {
			return err
		}
		c.walletCount, c.stored, c.observed, c.damageErr = c.walletCount+1, nil, walletTotals{}, nil
	}
	if c.damageErr != nil {
		return nil
	}
	records, err := c.decodeRow(key, value)
	if err != nil {
		c.damageErr = describeDamage(c.path, "row %x is missing, damaged or from another key file", key)
		return nil
	}
	for _, record := range records {
		if !c.yield(record, nil) {
			return errIterationStopped
		}
	}
	return nil
}

// decodeRow returns the records in a row of the current wallet, whose first row must be its header.
func (c *rowConverter) decodeRow(key, value []byte) (records []Record, err error) {
	switch table := key[walletNumberSize]; {
	case c.stored == nil:
		return c.decodeHeader(unseal(c.aead, value, append(key[:walletNumberSize:walletNumberSize], tableHeader)))
	case table == tableLedger:
		fields := unseal(c.aead, value, key)
		c.observed.ledgerSize += uint64(len(fields.data))
		for len(fields.data) > 0 {
			records = append(records, Record{Entry: c.takeEntry(fields)})
		}
		return records, fields.finish()
	case table == tableOperation:
		fields := unseal(c.aead, value, key)
		operation := c.takeOperation(fields)
		c.observed.lastID = operation.ID
		return []Record{{Operation: operation}}, fields.finish()
	default:
		return nil, nil
	}
}

func (c *rowConverter) decodeHeader(fields *fieldReader) ([]Record, error) {
	identity := fields.takeIdentity()
	var counts [4]uint64 // Ledger rows, ledger bytes, bytes after the last compaction, last operation ID.
	for index := range counts {
		counts[index] = fields.takeVarint(math.MaxUint64)
	}
	if err := fields.finish(); err != nil {
		return nil, err
	}
	c.stored, c.identityCount = &walletTotals{counts[1], counts[3]}, c.identityCount+1
	return []Record{{Identity: identity}}, nil
}

// finishWallet compares the rows of the current wallet, if there is one, with its header.
func (c *rowConverter) finishWallet() error {
	if c.walletCount > 0 && c.damageErr == nil && c.observed != *c.stored {
		c.damageErr = describeDamage(c.path, "wallet %d has %d ledger bytes and last operation %d, expected %d and %d",
			c.walletCount-1, c.observed.ledgerSize, c.observed.lastID, c.stored.ledgerSize, c.stored.lastID)
	}
	if c.damageErr == nil || !c.IsHost {
		return c.damageErr
	}
	if !c.yield(Record{IsDamaged: c.stored != nil, IsUnreadableWallet: c.stored == nil}, nil) {
		return errIterationStopped
	}
	return nil
}

func describeDamage(path, format string, arguments ...any) error {
	return fmt.Errorf("%s: %w: %s", path, treefile.ErrDamaged, fmt.Sprintf(format, arguments...))
}
