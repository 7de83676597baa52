package walletstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"iter"

	"example.com/lodestone/internal/fleetwatch"
	"example.com/lodestone/internal/pgstore"
	"example.com/lodestone/internal/treefile"
)

// tableMove exists only in a disabled wallet.db. Its row is the pgstore.MoveID. The value is part of the stored format.
const tableMove = 33

// ClosureKeyPrefix starts the key of each row of [TokenFileName] that records a closed account, and no token.
const ClosureKeyPrefix = "closed/"

// readMoveID returns the ID under which PostgreSQL has the rows of the file of d, if that is disabled.
func (d *Database) readMoveID() (id pgstore.MoveID, isMoved bool, err error) {
	err = d.readHostRow(tableMove, func(input *decoder) {
		input.readFull(id[:])
		isMoved = true
	})
	return id, isMoved, err
}

// checkNotMoved returns an error that wraps [ErrInDatabase] if the file of d is disabled.
func (d *Database) checkNotMoved() error {
	if !d.IsHost {
		return nil
	}
	_, isMoved, err := d.readMoveID()
	if isMoved {
		return d.config.describeMove()
	}
	return err
}

// MoveToPostgres copies the host of config and its tokens to config.Postgres, and disables its wallet.db and tokens.db.
// At any instant at most one of the two is usable. After an error or a crash, the same call finishes the move.
func MoveToPostgres(ctx context.Context, config Config) (err error) {
	d, err := lockDirectory(ctx, config)
	if err != nil {
		return err
	}
	err = d.openTree(ctx)
	if errors.Is(err, ErrCorrupt) && config.hasPositionFile() {
		return config.describeMove() // The move is finished, and the file may be deleted.
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	id, isMoved, err := d.readMoveID()
	if err == nil && !isMoved {
		id, err = d.stageAndDisable(ctx)
	}
	if err == nil {
		err = config.retireMovedFiles()
	}
	if err != nil {
		return err
	}
	return pgstore.Activate(ctx, config.buildPostgresConfig(d.Key), id)
}

func (d *Database) stageAndDisable(ctx context.Context) (id pgstore.MoveID, err error) {
	if d.config.hasPositionFile() {
		return id, d.config.describeMove() // The file is a copy from before the move.
	}
	// A database whose rows are not those of the key file fails here.
	err = d.handleRollback()
	if err == nil {
		err = d.LoadCatalog()
	}
	if err != nil {
		return id, err
	}
	tokens, err := d.config.openTokenFile()
	if err != nil {
		return id, err
	}
	defer func() { err = errors.Join(err, tokens.Close()) }()
	_, _ = rand.Read(id[:]) // crypto/rand.Read never returns an error.
	err = pgstore.Stage(ctx, d.config.buildPostgresConfig(d.Key), id, uint64(d.storeCount), d.listMovedRows(tokens))
	if errors.Is(err, treefile.ErrDamaged) {
		return id, fmt.Errorf("%w: %w; nothing was moved: restore a backup into a new directory, and move that",
			ErrCorrupt, err)
	} else if err != nil {
		return id, err
	}
	return id, d.file.update(func(t transaction) error {
		return t.putRow(buildTablePrefix(hostNumber, tableMove), id[:])
	})
}

// retireMovedFiles deletes from a directory whose host is in PostgreSQL what rows have replaced: the file
// [RestoredFileName], and the tokens in [TokenFileName], which a copy of that file would revive. Its closures stay.
func (c *Config) retireMovedFiles() (err error) {
	if err := c.FS.Remove(c.getPath(RestoredFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err := c.FS.CountHardLinks(c.getPath(TokenFileName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	tokens, err := c.openTokenFile()
	if err != nil {
		return err
	}
	return errors.Join(tokens.Update(deleteTokens), tokens.Close())
}

// deleteTokens tags each deletion, so that an older copy of the file loses the token too.
func deleteTokens(rows *treefile.Transaction) error {
	var keys [][]byte
	for key := range rows.ListAllRows() {
		if !bytes.HasPrefix(key, []byte(ClosureKeyPrefix)) {
			keys = append(keys, bytes.Clone(key))
		}
	}
	for _, key := range keys {
		rows.AddTag(treefile.ComputeTag(key))
		if err := rows.Delete(key); err != nil {
			return err
		}
	}
	return nil
}

// listMovedRows yields the rows of wallet.db as they are, and new ones for tokens and the directory's other state.
func (d *Database) listMovedRows(tokens *treefile.File) iter.Seq2[pgstore.Row, error] {
	keys := d.file.keys
	return func(yield func(pgstore.Row, error) bool) {
		hasConsumer := true
		yieldRow := func(key, value []byte) bool {
			hasConsumer = hasConsumer && yield(pgstore.Row{Key: key, Value: value}, nil)
			return hasConsumer
		}
		yieldHostRow := func(table byte, plaintext []byte) {
			key := buildTablePrefix(hostNumber, table)
			yieldRow(key, keys.sealRow(key, plaintext))
		}
		record, recordErr := d.readRollbackRecord()
		yieldHostRow(tableRollbackRecord, record.encode())
		if d.MayLackWallets() {
			yieldHostRow(tableRestoredMark, nil)
		}
		if text := d.readAdoptedFleet(); text != nil {
			yieldHostRow(tableFleet, text)
		}
		walletErr := d.file.tree.View(func(rows *treefile.Transaction) error {
			rows.ListAllRows()(yieldRow)
			return nil
		})
		tokenErr := tokens.View(func(rows *treefile.Transaction) error {
			rows.ListAllRows()(func(name, value []byte) bool { return yieldRow(keys.sealTokenRow(name, value)) })
			return nil
		})
		if err := errors.Join(recordErr, walletErr, tokenErr); err != nil && hasConsumer {
			yield(pgstore.Row{}, err)
		}
	}
}

// readAdoptedFleet returns the text of the directory's fleet after its successions, or nil if there is none.
func (d *Database) readAdoptedFleet() []byte {
	adopted, err := fleetwatch.Load(d.config.getPath(FleetFileName), d.config.Directory, "")
	if err != nil || adopted.ID != d.FleetID || adopted.GetSequence() == 0 {
		return nil // Opening the host reports an invalid fleet file.
	}
	return adopted.Encode()
}
