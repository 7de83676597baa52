package walletstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wal"
)

// The log of a directory of version 1, before and after its migration.
const (
	logFileName         = "wallet.log"
	migratedLogFileName = "wallet.log.v1"
)

// migrateLog converts the log of a directory of version 1.
func migrateLog(ctx context.Context, config *Config, key Key) error {
	state, err := readLog(config.FS, config.getPath(logFileName), key)
	if err != nil {
		return err
	}
	return migrateFile(ctx, config, logFileName, migratedLogFileName, &Backup{Key: key, records: state.listRecords(key)})
}

// readLog returns the wallet in the log at path.
func readLog(fileSystem vfs.FS, path string, key Key) (*version1State, error) {
	state, aead := newVersion1State(), deriveAEAD(&key.Seed, "lodestone wallet log v1")
	hasBatch := false
	err := wal.Read(fileSystem, path, func(sealed []byte) error {
		batch, isAuthentic := unseal(aead, sealed, nil)
		if hasBatch = true; !isAuthentic {
			return fmt.Errorf("%w: it was not written with the seed in %s", ErrCorrupt, KeyFileName)
		}
		return state.replay(batch)
	})
	switch {
	case errors.Is(err, wal.ErrCorrupt):
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	case err != nil:
		return nil, err
	case !hasBatch: // The first batch is written before the log gets its name, so it is never torn.
		return nil, fmt.Errorf("%w: %s is truncated within its first batch", ErrCorrupt, path)
	}
	// A log does not show the loss of whole batches at its end, or an interrupted restore, so the servers must tell whether coins are missing.
	state.entries = append(state.entries, client.Entry{Kind: client.EntryRestoring})
	return state, nil
}

// version1State is the wallet that the records of a log or backup of version 1 describe.
type version1State struct {
	entries    []client.Entry
	operations map[uint64]*Operation
	tracker    operation.Tracker
}

func newVersion1State() *version1State {
	return &version1State{operations: map[uint64]*Operation{}}
}

// replay applies the records of batch. The only error is ErrCorrupt.
func (s *version1State) replay(batch []byte) error {
	input := decoder{data: batch}
	for len(input.data) > 0 {
		switch input.readByte() {
		case recordEntry:
			s.applyEntry(input.readEntry())
		case recordVersion1Operation:
			operation := input.readVersion1Operation(OperationKind(input.readByte()))
			input.require(s.operations[operation.ID] == nil)
			s.operations[operation.ID] = operation
			s.tracker.TrackCoins(operation, 0)
		case recordVersion1KeyRelease:
			if operation := s.operations[input.readUint64()]; operation != nil {
				operation.Key, operation.RequestDigest = "", nil
			}
		default:
			input.require(false)
		}
	}
	return input.err
}

func (s *version1State) applyEntry(entry client.Entry) {
	s.entries = append(s.entries, entry)
	if operation := s.operations[entry.Reference]; operation != nil && (entry.Kind == client.EntryIntent || entry.Kind == client.EntrySent) {
		operation.AddCoin(OperationCoin{Version: entry.Version})
		s.tracker.TrackCoins(operation, len(operation.Coins)-1)
	}
	s.tracker.SettleCoins(&entry, time.Time{})
}

// listRecords returns the wallet in the current format. Version 1 did not record the
// coins that another copy spent, so one operation without coins accounts for them.
func (s *version1State) listRecords(key Key) records {
	replayed := replayEntries(&key.Seed, slices.Values(s.entries))
	wallet := content{entries: replayed.GetEntries()}
	for _, id := range slices.Sorted(maps.Keys(s.operations)) {
		operation := s.operations[id]
		convertReportState(operation)
		switch operation.Kind {
		case KindSend:
			operation.BalanceChange = -operation.StatusCounts[StatusGone]
		case KindReceive, KindMint, KindRestore:
			operation.BalanceChange = operation.StatusCounts[StatusSaved] + operation.StatusCounts[StatusAdopted]
		default:
		}
		wallet.operations, wallet.lastID = append(wallet.operations, operation), id
	}
	wallet.addRemainder(replayed.GetBalance())
	return func(yield func(record, error) bool) {
		wallet.yieldRecords(yield, Identity{Seed: key.Seed, HasLabels: key.HasLabels})
	}
}
