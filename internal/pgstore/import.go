package pgstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/jackc/pgx/v5"
)

// In the tables of version 1, the row of the current term counts its commits. In version 2 only the log does.
const stagedFormatVersion, maxFormatVersion = 1, 2

// createTables takes a lock first, because concurrent CREATE TABLE IF NOT EXISTS statements fail. The values are
// encrypted, so the storage mode skips their compression. The free space keeps most updates on their page.
const createTables = `
	SET LOCAL statement_timeout = 0; SET LOCAL lock_timeout = '30s';
	SELECT pg_advisory_xact_lock(hashtext('lodestone_host ' || current_schema()));
	CREATE TABLE IF NOT EXISTS lodestone_host (
		format_version integer NOT NULL, key_check bytea NOT NULL, move_id bytea NOT NULL, is_staged boolean NOT NULL,
		term bigint NOT NULL, renewal_count bigint NOT NULL, lease_ms bigint NOT NULL, loss_term bigint NOT NULL,
		is_only_row boolean PRIMARY KEY DEFAULT true CHECK (is_only_row));
	CREATE TABLE IF NOT EXISTS lodestone_terms (
		term bigint PRIMARY KEY, id bigint NOT NULL, timeline text NOT NULL, commit_count bigint NOT NULL,
		sequence bigint NOT NULL, is_ended boolean NOT NULL DEFAULT false,
		start_time timestamptz NOT NULL DEFAULT now());
	CREATE TABLE IF NOT EXISTS lodestone_checkpoint (
		term_id bigint NOT NULL, commit_count bigint NOT NULL,
		is_only_row boolean PRIMARY KEY DEFAULT true CHECK (is_only_row));
	CREATE TABLE IF NOT EXISTS lodestone_log (
		commit_count bigint PRIMARY KEY, keys bytea[] NOT NULL, new_values bytea[] NOT NULL);
	CREATE TABLE IF NOT EXISTS lodestone_rows (key bytea PRIMARY KEY, value bytea NOT NULL) WITH (fillfactor = 80)`

const clearTables = `
	TRUNCATE lodestone_host, lodestone_terms, lodestone_checkpoint, lodestone_log, lodestone_rows;
	ALTER TABLE lodestone_log ALTER COLUMN keys SET STORAGE EXTERNAL, ALTER COLUMN new_values SET STORAGE EXTERNAL;
	ALTER TABLE lodestone_rows ALTER COLUMN value SET STORAGE EXTERNAL`

// MoveID is a random name of one call of [Stage].
type MoveID [16]byte

// Row is a key and its value.
type Row struct{ Key, Value []byte }

// Stage creates the tables, and atomically stores rows and sequence. No process can acquire them before [Activate].
// It replaces what an earlier call has staged for the same key. If the database holds anything else, or rows yields an
// error, it changes nothing.
func Stage(ctx context.Context, config Config, id MoveID, sequence uint64, rows iter.Seq2[Row, error]) error {
	s, err := config.openSession(ctx)
	if err != nil {
		return classifyError(err)
	}
	defer s.close()
	next, stop := iter.Pull2(rows)
	defer stop()
	var sourceErr error
	err = pgx.BeginFunc(ctx, s, func(tx pgx.Tx) error {
		if err := prepareEmptyTables(ctx, tx, config.KeyCheck); err != nil {
			return err
		}
		source := pgx.CopyFromFunc(func() ([]any, error) {
			row, err, hasRow := next()
			if !hasRow || err != nil {
				sourceErr = err
				return nil, err
			}
			return []any{row.Key, replaceNil(row.Value)}, nil
		})
		if _, err := tx.CopyFrom(ctx, pgx.Identifier{"lodestone_rows"}, []string{"key", "value"}, source); err != nil {
			return err
		}
		_, err := tx.Exec(ctx, `
			WITH host AS (INSERT INTO lodestone_host VALUES ($1, $2, $3, true, 1, 0, 0, 0)),
				checkpoint AS (INSERT INTO lodestone_checkpoint VALUES ($4, 0))
			INSERT INTO lodestone_terms VALUES (1, $4, `+timelineExpression+`, 0, $5)`,
			stagedFormatVersion, config.KeyCheck, id[:], generateID(), sequence)
		return err
	})
	err = s.checkCommit(err)
	switch {
	case sourceErr != nil:
		return sourceErr
	case err != nil && ctx.Err() != nil:
		return ctx.Err()
	case err != nil:
		return classifyError(err)
	}
	return nil
}

func prepareEmptyTables(ctx context.Context, tx pgx.Tx, keyCheck []byte) error {
	if _, err := tx.Exec(ctx, createTables); err != nil {
		return err
	}
	var storedCheck []byte
	var isStaged bool
	err := tx.QueryRow(ctx, "SELECT key_check, is_staged FROM lodestone_host FOR UPDATE").Scan(&storedCheck, &isStaged)
	if errors.Is(err, pgx.ErrNoRows) {
		storedCheck = keyCheck
		err = tx.QueryRow(ctx, "SELECT NOT EXISTS (SELECT FROM lodestone_rows)").Scan(&isStaged)
	}
	if err != nil {
		return err
	}
	if !isStaged || !bytes.Equal(storedCheck, keyCheck) {
		return fmt.Errorf("%w: the database already holds a host, expected an empty database or schema", ErrConfig)
	}
	_, err = tx.Exec(ctx, clearTables)
	return err
}

// Activate lets processes acquire what [Stage] has stored under id. A repeat changes nothing.
func Activate(ctx context.Context, config Config, id MoveID) error {
	s, err := config.openSession(ctx)
	if err != nil {
		return classifyError(err)
	}
	defer s.close()
	var term, termID int64
	err = s.checkCommit(s.QueryRow(ctx, `
		UPDATE lodestone_host h SET is_staged = false FROM lodestone_terms t
		WHERE move_id = $1 AND t.term = h.term RETURNING t.term, t.id`, id[:]).Scan(&term, &termID))
	if errors.Is(err, pgx.ErrNoRows) || err != nil && errors.Is(classifyError(err), errNoHost) {
		return fmt.Errorf("%w: the host was moved to another database; pass that one's URL", ErrConfig)
	} else if err != nil {
		return classifyError(err)
	}
	// Nothing is ever committed in the first term, so this directory counts as its holder.
	file, err := config.readPositionFile()
	if err != nil || term > 1 || file.stored.Term > 0 {
		return err
	}
	return file.write(position{Term: term, TermID: termID, IsFinal: true})
}
