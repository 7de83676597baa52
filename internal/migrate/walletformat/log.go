package walletformat

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wal"
)

// readLog returns the wallet in the log at path.
func (r *Reader) readLog(fileSystem vfs.FS, path string) (Records, error) {
	state, aead, hasBatch := newLogState(r), r.DeriveAEAD("lodestone wallet log v1"), false
	err := wal.Read(fileSystem, path, func(sealed []byte) error {
		hasBatch = true
		batch := unseal(aead, sealed, nil)
		if batch.isMalformed {
			return fmt.Errorf("%w: it was not written with the seed in the key file", treefile.ErrDamaged)
		}
		return state.replay(batch)
	})
	switch {
	case errors.Is(err, wal.ErrCorrupt):
		return nil, fmt.Errorf("%w: %w", treefile.ErrDamaged, err)
	case err != nil:
		return nil, err
	case !hasBatch: // The first batch is written before the log gets its name, so it is never torn.
		return nil, fmt.Errorf("%w: %s is truncated within its first batch", treefile.ErrDamaged, path)
	}
	// A log does not show the loss of whole batches at its end, or an interrupted restore,
	// so the servers must tell whether coins are missing.
	state.entries = append(state.entries, client.Entry{Kind: client.EntryRestoring})
	return state.listRecords(), nil
}

type coinPosition struct {
	operation *Operation
	index     int
}

// logState is the wallet that the records of a log or backup of version 1 describe.
type logState struct {
	reader     *Reader
	entries    []client.Entry
	operations map[uint64]*Operation
	// openCoins holds the coins with StatusOpen, oldest first.
	openCoins map[coin.ID][]coinPosition
}

func newLogState(reader *Reader) *logState {
	return &logState{reader: reader, operations: map[uint64]*Operation{}, openCoins: map[coin.ID][]coinPosition{}}
}

// replay applies the records of batch.
func (s *logState) replay(batch *fieldReader) error {
	for len(batch.data) > 0 {
		switch batch.takeByte() {
		case recordEntry:
			s.applyEntry(s.reader.takeEntry(batch))
		case recordLogOperation:
			operation := batch.takeLogOperation(batch.takeByte())
			if s.operations[operation.ID] != nil {
				batch.fail()
			}
			s.operations[operation.ID] = operation
			for index := range operation.Coins {
				s.trackCoin(operation, index)
			}
		case recordKeyRelease:
			if operation := s.operations[batch.takeVarint(math.MaxUint64)]; operation != nil {
				operation.Key, operation.RequestDigest = "", nil
			}
		default:
			batch.fail()
		}
	}
	return batch.finish()
}

func (s *logState) trackCoin(operation *Operation, index int) {
	if item := operation.Coins[index]; item.Status == StatusOpen {
		s.openCoins[item.Coin] = append(s.openCoins[item.Coin], coinPosition{operation, index})
	}
}

func (s *logState) applyEntry(entry *client.Entry) {
	s.entries = append(s.entries, *entry)
	operation := s.operations[entry.Reference]
	if operation != nil && (entry.Kind == client.EntryIntent || entry.Kind == client.EntrySent) {
		operation.Coins = append(operation.Coins, Coin{Version: entry.Version})
		s.trackCoin(operation, len(operation.Coins)-1)
	}
	id, payee := entry.Version.Coin, s.selectPayee(entry)
	s.openCoins[id] = slices.DeleteFunc(s.openCoins[id], func(position coinPosition) bool {
		item := &position.operation.Coins[position.index]
		item.Status = decideStatus(entry, position.operation, payee, item.Version)
		return item.Status != StatusOpen
	})
}

// selectPayee returns the operation that gets the coin of entry, or nil. That is the one that started the transfer,
// unless it has no key and a later one has its kind.
func (s *logState) selectPayee(entry *client.Entry) (payee *Operation) {
	for _, position := range s.openCoins[entry.Version.Coin] {
		operation := position.operation
		isCredited := entry.Kind == client.EntrySaved && operation.Coins[position.index].Next() == entry.Version
		if isCredited && operation.Kind != KindSend && (payee == nil || payee.Key == "" && payee.Kind == operation.Kind) {
			payee = operation
		}
	}
	return payee
}

// decideStatus returns the status after entry of the open coin of operation that spends spent.
func decideStatus(entry *client.Entry, operation, payee *Operation, spent coin.Version) byte {
	isSend, isSaved := operation.Kind == KindSend, entry.Kind == client.EntrySaved
	isSuccessor := isSaved && spent.Next() == entry.Version
	switch {
	case isSuccessor && (isSend || operation.Kind == KindCancel) && payee != nil && payee.Kind == KindReceive:
		return StatusGone
	case isSuccessor && operation.Kind == KindReceive && operation != payee:
		return StatusAdopted
	case isSuccessor:
		return StatusSaved
	case !isSend && entry.Kind == client.EntryRejected && spent == entry.Version,
		isSend && isSaved && spent.Generation < entry.Version.Generation,
		isSend && entry.Kind == client.EntrySpent && spent.Generation <= entry.Version.Generation:
		return StatusGone
	default:
		return StatusOpen
	}
}

// listRecords returns the wallet. Version 1 did not record the coins that a copy spent, so a Remainder may end it.
func (s *logState) listRecords() Records {
	r := s.reader
	config := client.Config{Fleet: &client.Fleet{Size: coin.MaxServers}, Seed: r.Seed}
	replayed := client.New(config, slices.Values(s.entries))
	records := []Record{{Identity: &Identity{Seed: r.Seed, HasLabels: r.HasLabels}}}
	for _, entry := range replayed.GetEntries() {
		records = append(records, Record{Entry: &entry})
	}
	balance := replayed.GetBalance()
	remainder := balance.Owned + balance.Sent + balance.Rotating
	isReturned := map[Coin]bool{} // It has the coins of sends that came back to the wallet.
	for _, id := range slices.Sorted(maps.Keys(s.operations)) {
		operation := s.operations[id]
		r.inferResultState(operation)
		switch operation.Kind {
		case KindSend:
			operation.BalanceChange = -operation.countCoins(StatusGone)
		case KindReceive, KindMint, KindRestore:
			operation.BalanceChange = operation.countCoins(StatusSaved) + operation.countCoins(StatusAdopted)
		}
		// As in version 2, a payment that its own wallet has received changes the balance in neither operation.
		for _, item := range operation.Coins {
			if operation.Kind == KindSend && item.Status == StatusSaved {
				isReturned[item] = true
			} else if operation.Kind == KindReceive && isReturned[item] {
				operation.BalanceChange--
				delete(isReturned, item)
			}
		}
		records, remainder = append(records, Record{Operation: operation}), remainder-operation.BalanceChange
	}
	if remainder != 0 {
		records = append(records, Record{Remainder: remainder})
	}
	return r.correctRecords(func(yield func(Record, error) bool) {
		for _, record := range records {
			if !yield(record, nil) {
				return
			}
		}
	})
}
