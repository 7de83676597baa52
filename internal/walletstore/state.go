package walletstore

import (
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// state is what the store derives from its records: the history, and the size of the open intents.
type state struct {
	// operations is in the order of storage.
	operations         []*Operation
	indexesByReference map[uint64]int
	operationsByKey    map[string]*Operation
	openCoins          map[coin.ID][]coinPosition
	lastReference      uint64

	// size counts the bytes of all records, and intentSize those of the open
	// intents. Only the writer goroutine uses them.
	size, intentSize int
	intentSizes      map[coin.Version]int
}

type coinPosition struct {
	operation *Operation
	index     int
}

func newState() *state {
	return &state{
		indexesByReference: map[uint64]int{},
		operationsByKey:    map[string]*Operation{},
		openCoins:          map[coin.ID][]coinPosition{},
		intentSizes:        map[coin.Version]int{},
	}
}

// replay applies records. The only error is ErrCorrupt.
func (s *state) replay(records []byte) error {
	s.size += len(records)
	for input := (decoder{data: records}); len(input.data) > 0; {
		switch item := input.readRecord(); {
		case input.err != nil:
			return input.err
		case item.kind == recordEntry:
			s.applyEntry(&item.entry, item.size)
		case item.kind == recordOperation:
			if s.findOperation(item.operation.Reference) != nil {
				return ErrCorrupt
			}
			s.addOperation(item.operation)
		default:
			if operation := s.findOperation(item.releasedReference); operation != nil {
				delete(s.operationsByKey, operation.Key)
				operation.Key, operation.RequestDigest = "", nil
			}
		}
	}
	return nil
}

func (s *state) findOperation(reference uint64) *Operation {
	if index, exists := s.indexesByReference[reference]; exists {
		return s.operations[index]
	}
	return nil
}

func (s *state) addOperation(operation *Operation) {
	s.indexesByReference[operation.Reference] = len(s.operations)
	s.operations = append(s.operations, operation)
	s.lastReference = max(s.lastReference, operation.Reference)
	if operation.Key != "" {
		s.operationsByKey[operation.Key] = operation
	}
	for index := range operation.Coins {
		s.registerCoin(operation, index)
	}
}

func (s *state) registerCoin(operation *Operation, index int) {
	item := operation.Coins[index]
	operation.StatusCounts[item.Status]++
	if item.Status == StatusOpen {
		s.openCoins[item.Coin] = append(s.openCoins[item.Coin], coinPosition{operation, index})
	}
}

func (s *state) applyEntry(entry *client.Entry, size int) {
	version := entry.Version
	switch entry.Kind {
	case client.EntryIntent, client.EntrySent:
		if operation := s.findOperation(entry.Reference); operation != nil {
			operation.Coins = append(operation.Coins, OperationCoin{Version: version})
			s.registerCoin(operation, len(operation.Coins)-1)
		}
		if entry.Kind == client.EntryIntent {
			s.closeIntent(version)
			s.intentSizes[version] = size
			s.intentSize += size
		}
	case client.EntrySaved, client.EntryAdopted:
		s.closeIntent(coin.Version{Coin: version.Coin, Generation: version.Generation - 1})
		s.resolveCoin(version.Coin, func(kind OperationKind, spent coin.Version) CoinStatus {
			switch {
			case spent.Next() != version:
				return selectGone(spent.Generation < version.Generation)
			case entry.Kind == client.EntryAdopted && kind != KindSend:
				return StatusAdopted
			default:
				return StatusSaved
			}
		})
	case client.EntryRejected:
		s.closeIntent(version)
		s.resolveCoin(version.Coin, func(kind OperationKind, spent coin.Version) CoinStatus {
			return selectGone(kind != KindSend && spent == version)
		})
	case client.EntrySpent:
		s.resolveCoin(version.Coin, func(kind OperationKind, spent coin.Version) CoinStatus {
			return selectGone(kind == KindSend && spent.Generation <= version.Generation)
		})
	}
}

func selectGone(isGone bool) CoinStatus {
	if isGone {
		return StatusGone
	}
	return StatusOpen
}

func (s *state) closeIntent(version coin.Version) {
	s.intentSize -= s.intentSizes[version]
	delete(s.intentSizes, version)
}

// resolveCoin gives each open item of coin id the status that getStatus returns.
func (s *state) resolveCoin(id coin.ID, getStatus func(OperationKind, coin.Version) CoinStatus) {
	positions, isOpen := s.openCoins[id]
	if !isOpen {
		return
	}
	positions = slices.DeleteFunc(positions, func(position coinPosition) bool {
		operation := position.operation
		item := &operation.Coins[position.index]
		item.Status = getStatus(operation.Kind, item.Version)
		operation.StatusCounts[StatusOpen]--
		operation.StatusCounts[item.Status]++
		return item.Status != StatusOpen
	})
	if len(positions) == 0 {
		delete(s.openCoins, id)
	} else {
		s.openCoins[id] = positions
	}
}

// encode returns the records that restore entries and the history. The entries
// come first, so that a replay does not add their coins to an operation again.
func (s *state) encode(entries []client.Entry) []byte {
	var records []byte
	for index := range entries {
		records = AppendEntry(append(records, recordEntry), &entries[index])
	}
	for _, operation := range s.operations {
		records = appendOperation(records, operation)
	}
	return records
}
