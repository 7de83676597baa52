package walletstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/pgstore"
	"example.com/lodestone/internal/rowstore"
	"example.com/lodestone/internal/vfs"
)

// PositionFileName is the position file of package pgstore. It also marks the directory of a host on PostgreSQL.
const PositionFileName = "database.position"

// The rows of a host on PostgreSQL that replace files of its directory. The values are part of the stored format.
const (
	tableRollbackRecord = 30 + iota
	tableRestoredMark
	tableFleet
)

// ErrUnavailable means that PostgreSQL is unreachable, or that the Database has lost its lease.
var ErrUnavailable = rowstore.ErrUnavailable

// ErrInDatabase means that the host of a directory is in PostgreSQL, and that Config.Postgres is nil.
var ErrInDatabase = errors.New("the host is in a PostgreSQL database")

// LeasedStore is a *pgstore.Store.
type LeasedStore interface {
	rowstore.Store
	Err() error
	Failed() <-chan struct{}
	GetLossTerm() int64
}

// AcquirePostgres is [pgstore.Acquire] for Config.Acquire.
func AcquirePostgres(ctx context.Context, config pgstore.Config) (LeasedStore, error) {
	store, err := pgstore.Acquire(ctx, config)
	if err != nil {
		return nil, err
	}
	return store, nil
}

func (c *Config) checkPostgres() error {
	if c.Postgres != nil && (!c.IsHost || c.IsReadOnly) {
		return fmt.Errorf("%w: only a host can use a database, and not read-only", pgstore.ErrConfig)
	}
	return nil
}

// buildPostgresConfig completes c.Postgres for the host of key.
func (c *Config) buildPostgresConfig(key Key) pgstore.Config {
	config := *c.Postgres
	config.FS, config.PositionPath, config.IsMoved = c.FS, c.getPath(PositionFileName), c.IsMoved
	config.KeyCheck = deriveKey(&key.Seed, "lodestone database key check")
	return config
}

func (c *Config) hasPositionFile() bool {
	_, err := c.FS.CountHardLinks(c.getPath(PositionFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

func (c *Config) describeMove() error {
	return fmt.Errorf("%w, and the file %s is disabled; use 'lodestone wallet serve --database URL' and its routes",
		ErrInDatabase, c.getPath(databaseFileName))
}

// openPostgres completes d, which holds the directory's lock, once it has the lease. After an error d is closed.
func (d *Database) openPostgres(ctx context.Context) (err error) {
	// The move of v0.5.0 left the files in force.
	if d.config.hasPositionFile() {
		if err := d.config.retireMovedFiles(); err != nil {
			slog.Warn("outdated tokens may remain in the directory; delete the file", "file", TokenFileName, "error", err)
		}
	}
	d.postgres, err = d.config.Acquire(ctx, d.config.buildPostgresConfig(d.Key))
	if err != nil {
		return errors.Join(err, d.lock.Close())
	}
	d.file = &file{backend: d.postgres, keys: deriveFileKeys(&d.Seed)}
	d.applyBackendHook()
	go func() {
		<-d.postgres.Failed()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if !d.isClosed {
			d.setFailure(d.postgres.Err())
		}
	}()
	if err := d.handleLostCommits(); err != nil {
		return errors.Join(err, d.Close())
	}
	return nil
}

// handleLostCommits is handleRollback on PostgreSQL.
func (d *Database) handleLostCommits() error {
	record, err := d.readRollbackRecord()
	if err != nil {
		return err
	}
	err = d.readHostRow(tableRestoredMark, func(*decoder) { d.mayLackWallets.Store(true) })
	if lossTerm := d.postgres.GetLossTerm(); err == nil && lossTerm > record.LossTerm {
		record.LossTerm, record.SuspendsTokens = lossTerm, true
		record.beginGap(ledger.CauseOlderCopy, true)
		err = d.writeRollbackRecord(record)
	}
	if err != nil {
		return err
	}
	d.setLostKeys(splitTags(record.LostKeys))
	d.suspendsTokens.Store(record.SuspendsTokens)
	return d.completeDueGap(record)
}

// IsOnPostgres reports whether d was opened with Config.Postgres.
func (d *Database) IsOnPostgres() bool { return d.postgres != nil }

// readRollbackRecord returns the record from its file or, on PostgreSQL, from its row.
func (d *Database) readRollbackRecord() (record rollbackRecord, err error) {
	if d.postgres == nil {
		return d.config.readRollbackRecord()
	}
	err = d.file.view(func(t transaction) error {
		return t.readRow(buildTablePrefix(hostNumber, tableRollbackRecord), func(input *decoder) {
			input.require(json.Unmarshal(input.data, &record) == nil && record.Version == rollbackFileVersion)
			input.data = nil
		})
	})
	return record, err
}

func (d *Database) writeRollbackRecord(record rollbackRecord) error {
	if d.postgres == nil {
		return d.config.writeRollbackRecord(record)
	}
	return d.file.update(func(t transaction) error { return t.putHostRow(tableRollbackRecord, record.encode()) })
}

// storeRestoredMark creates or deletes the row that replaces the file [RestoredFileName].
func (d *Database) storeRestoredMark(exists bool) error {
	return d.file.update(func(t transaction) error {
		if exists {
			return t.putHostRow(tableRestoredMark, nil)
		}
		return t.rows.Delete(buildTablePrefix(hostNumber, tableRestoredMark))
	})
}

// ReadFleet returns the argument of the last [Database.StoreFleet], or nil.
func (d *Database) ReadFleet() (text []byte, err error) {
	err = d.readHostRow(tableFleet, func(input *decoder) { text, input.data = input.data, nil })
	return text, err
}

// StoreFleet durably stores the text of a fleet file, for the other daemons of a host on PostgreSQL.
func (d *Database) StoreFleet(text []byte) error {
	return d.file.update(func(t transaction) error { return t.putHostRow(tableFleet, text) })
}

// AreTokensSuspended reports whether PostgreSQL has lost commits since the last [Database.ResumeTokens].
func (d *Database) AreTokensSuspended() bool { return d.suspendsTokens.Load() }

// ResumeTokens durably ends the suspension. With hasAllWallets, it also ends [Database.MayLackWallets].
func (d *Database) ResumeTokens(hasAllWallets bool) error {
	d.keyFileMutex.Lock()
	defer d.keyFileMutex.Unlock()
	if err := d.Err(); err != nil {
		return err
	}
	record, err := d.readRollbackRecord()
	if err == nil && hasAllWallets {
		err = d.setMayLackWallets(false)
	}
	if err != nil {
		return err
	}
	record.SuspendsTokens = false
	if err := d.writeRollbackRecord(record); err != nil {
		return err
	}
	d.suspendsTokens.Store(false)
	return nil
}

// prefetchWallets has the cache load the first rows of the wallets from start up to end, with several queries at once.
func (t transaction) prefetchWallets(start, end walletNumber) {
	const queryCount = 8
	// A later read repeats any query that has failed.
	_ = t.rows.RunInParallel(int(end-start), queryCount, func(rows rowstore.Rows, index int) error {
		rows.Get(buildTablePrefix(start+walletNumber(index), tableHeader))
		return nil
	})
}

// HasOnlyKeyFiles reports whether directory has no trace of a host's data, in a file or on PostgreSQL.
func HasOnlyKeyFiles(directory string) bool {
	names, err := vfs.OS.List(directory)
	return err == nil && !slices.ContainsFunc(names, func(name string) bool {
		return strings.HasPrefix(name, "wallet.") && name != lockFileName ||
			strings.HasPrefix(name, TokenFileName) || name == PositionFileName
	})
}
