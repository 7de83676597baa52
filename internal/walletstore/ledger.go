package walletstore

import (
	"encoding/binary"
	"iter"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

const (
	// maxLedgerRowSize keeps a row, with its last entry, within four pages.
	maxLedgerRowSize = 15 << 10
	// minCompactionGain is the number of appended bytes below which a ledger is never compacted.
	minCompactionGain = 2 << 10
	// intentSize is about the size in bytes of the intent of one received coin.
	intentSize = 430
)

// header is the first row of a wallet. The ledger that it describes is the wallet's entries, in rows numbered from 0.
type header struct {
	Identity
	ledgerRowCount uint64
	// ledgerSize counts the bytes of all entries, and baseSize those that the last compaction left, without intents.
	ledgerSize, baseSize uint64
	// lastID is the highest ID in the history.
	lastID uint64
}

func (t transaction) putHeader(number walletNumber, h *header) error {
	row := appendIdentity(nil, &h.Identity)
	for _, value := range []uint64{h.ledgerRowCount, h.ledgerSize, h.baseSize, h.lastID} {
		row = binary.AppendUvarint(row, value)
	}
	return t.putRow(buildTablePrefix(number, tableHeader), row)
}

func (t transaction) readHeader(number walletNumber) (h header, err error) {
	err = t.readRow(buildTablePrefix(number, tableHeader), func(input *decoder) { h = input.readHeader() })
	return h, err
}

func (d *decoder) readHeader() header {
	return header{d.readIdentity(), d.readUint64(), d.readUint64(), d.readUint64(), d.readUint64()}
}

// appendEntries adds entries to the ledger of h, which the caller must put afterwards.
func (t transaction) appendEntries(number walletNumber, h *header, entries []client.Entry) error {
	var row []byte
	for index := range entries {
		if row = AppendEntry(row, &entries[index]); len(row) < maxLedgerRowSize && index < len(entries)-1 {
			continue
		}
		if err := t.putRow(buildRowKey(number, tableLedger, h.ledgerRowCount), row); err != nil {
			return err
		}
		h.ledgerRowCount++
		h.ledgerSize += uint64(len(row))
		row = row[:0]
	}
	return nil
}

// readEntries validates the ledger and keeps it encoded, which takes a fifth of the memory. The result outlives t.
func (t transaction) readEntries(number walletNumber, h *header) (iter.Seq[client.Entry], error) {
	var rows [][]byte
	for rowID := range h.ledgerRowCount {
		err := t.readRow(buildRowKey(number, tableLedger, rowID), func(input *decoder) {
			for rows = append(rows, input.data); len(input.data) > 0; {
				input.readEntry()
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return func(yield func(client.Entry) bool) {
		for _, row := range rows {
			for input := (decoder{data: row}); len(input.data) > 0; {
				if !yield(input.readEntry()) {
					return
				}
			}
		}
	}, nil
}

// needsCompaction reports whether the appended bytes exceed what a compaction would
// copy. The intentCount open intents weigh more, because they will soon be obsolete too.
func (h *header) needsCompaction(intentCount int) bool {
	return h.ledgerSize > minCompactionGain+2*h.baseSize+5*intentSize*uint64(intentCount)
}

// compactLedger replaces the ledger of h, which the caller must put afterwards.
func (t transaction) compactLedger(number walletNumber, h *header) error {
	var err error
	// Unlike readEntries, this holds one row at a time.
	entries := replayEntries(&h.Seed, func(yield func(client.Entry) bool) {
		for rowID := uint64(0); rowID < h.ledgerRowCount && err == nil; rowID++ {
			err = t.readRow(buildRowKey(number, tableLedger, rowID), func(input *decoder) {
				for len(input.data) > 0 {
					entry := input.readEntry()
					input.require(input.err == nil && yield(entry))
				}
			})
		}
	}).GetEntries()
	for ; h.ledgerRowCount > 0 && err == nil; h.ledgerRowCount-- {
		err = t.rows.Delete(buildRowKey(number, tableLedger, h.ledgerRowCount-1))
	}
	if err != nil {
		return err
	}
	h.ledgerSize, h.baseSize = 0, computeBaseSize(entries)
	return t.appendEntries(number, h, entries)
}

func computeBaseSize(entries []client.Entry) (size uint64) {
	var buffer []byte
	for index := range entries {
		if entries[index].Kind != client.EntryIntent {
			buffer = AppendEntry(buffer[:0], &entries[index])
			size += uint64(len(buffer))
		}
	}
	return size
}

// replayEntries returns a Client without a host, in the state that entries describe.
func replayEntries(seed *coin.Seed, entries iter.Seq[client.Entry]) *client.Client {
	config := client.Config{Fleet: &client.Fleet{Size: coin.MaxServers}, Seed: *seed}
	return client.New(config, entries)
}
