package walletstore

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"sync/atomic"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

// hostNumber is the partition of the rows that belong to a whole host, except for the catalog.
const hostNumber = catalogNumber - 1

const (
	coinIndexVersion = 1
	// The index keeps about as many bytes as a replay of all ledgers reads, since beyond that the replay is faster.
	indexSizePerCoin    = 64
	indexSizePerAccount = 1 << 10
	defaultMinIndexSize = 32 << 20
	// maxTruncatedRows bounds the rows that one commit deletes from the index.
	maxTruncatedRows = 64
)

// coinChange is the new state of a coin in one wallet or, with hasLeft, the last one.
type coinChange struct {
	ledger.HeldCoin
	hasLeft bool
}

// indexState describes the index up to one of its rows, each of which starts with it.
type indexState struct {
	// firstRow is the number of the oldest row, and size counts the bytes of the changes from there on.
	firstRow, size uint64
	// floor is a stamp. The index has the latest change of each held coin with a stamp at or above it.
	floor uint64
	// newestStamp is at least the stamps in this row and in all earlier ones.
	newestStamp replica.Stamp
}

// coinIndex is a log of the changes to the coins of all wallets of a host. Stamps grow with time, so the coins at
// or above a horizon are at its end. A commit appends to it, and rewrites no row.
type coinIndex struct {
	// isUsable is false before LoadCatalog and after damage. Nothing is appended then, and the catalog gets no summary.
	isUsable atomic.Bool
	// The other fields belong to the writer.
	indexState
	nextRow uint64
	// minSize is the size up to which the index is never truncated.
	minSize uint64
}

func buildCoinIndexKey(row uint64) []byte { return buildRowKey(hostNumber, tableCoinIndex, row) }

// readLastIndexRow returns the state in the last row of the index, and the number after that row, or 0 without rows.
func (t transaction) readLastIndexRow() (state indexState, nextRow uint64, err error) {
	for key, value := range t.rows.Descend(buildCoinIndexKey(0), buildCoinIndexKey(math.MaxUint64)) {
		err = t.keys.decodeRow(key, value, func(input *decoder) { state, input.data = input.readIndexState(), nil })
		return state, parseRowID(key) + 1, err
	}
	return state, 0, nil
}

// load reads the state of x, and reports whether x has any row.
func (x *coinIndex) load(t transaction) (hasRows bool, err error) {
	x.minSize = defaultMinIndexSize
	x.isUsable.Store(true)
	err = x.runUnlessDamaged(t, func() (err error) {
		x.indexState, x.nextRow, err = t.readLastIndexRow()
		return err
	})
	return x.nextRow > 0 || !x.isUsable.Load(), err
}

// runUnlessDamaged calls access. If that meets damage, it undoes the changes and makes x unusable.
func (x *coinIndex) runUnlessDamaged(t transaction, access func() error) error {
	err := convertTreeError(t.rows.RunAtomically(access))
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	x.isUsable.Store(false)
	slog.Warn("the coin index of the host is damaged, so starts and repairs read the ledgers, which takes longer; "+
		"nothing is lost, and a backup and restore makes a new index", "error", err)
	return nil
}

// appendChange appends the change from before to after, unless the index does not need it.
// A coin that is not held is the zero value, whose stamps are below any floor.
func (x *coinIndex) appendChange(changes []coinChange, before, after ledger.HeldCoin) []coinChange {
	before.UnconfirmedServers, after.UnconfirmedServers = 0, 0
	if before == after || !x.isUsable.Load() {
		return changes
	}
	// A selection that skips after for its stamp must not take before for the latest change.
	if after.GetNewestStamp() < before.GetNewestStamp() && uint64(before.GetNewestStamp()) >= x.floor {
		changes = append(changes, coinChange{HeldCoin: before, hasLeft: true})
	}
	if uint64(after.GetNewestStamp()) >= x.floor {
		changes = append(changes, coinChange{HeldCoin: after})
	}
	return changes
}

// raiseFloor makes the floor at least floor.
func (x *coinIndex) raiseFloor(t transaction, floor uint64) error {
	x.floor = max(x.floor, floor)
	return x.runUnlessDamaged(t, func() error { return x.appendRow(t, nil) })
}

// appendUpdates appends the changes in updates, and truncates x to the size for a host with totals.
func (x *coinIndex) appendUpdates(t transaction, updates []accountUpdate, totals Totals) error {
	if !x.isUsable.Load() {
		return nil
	}
	var changes []byte
	return x.runUnlessDamaged(t, func() (err error) {
		for _, update := range updates {
			for index := 0; index < len(update.coinChanges) && err == nil; index++ {
				if len(changes) >= maxLedgerRowSize {
					err, changes = x.appendRow(t, changes), changes[:0]
				}
				change := &update.coinChanges[index]
				change.Account, x.newestStamp = update.Number, max(x.newestStamp, change.GetNewestStamp())
				changes = appendCoinChange(changes, change)
			}
		}
		if err != nil || len(changes) == 0 {
			return err
		}
		return errors.Join(x.truncate(t, totals), x.appendRow(t, changes))
	})
}

func (x *coinIndex) appendRow(t transaction, changes []byte) error {
	x.size += uint64(len(changes))
	row := append(make([]byte, 0, 32+len(changes)), coinIndexVersion)
	for _, value := range [...]uint64{x.firstRow, x.size, x.floor, uint64(x.newestStamp)} {
		row = binary.AppendUvarint(row, value)
	}
	x.nextRow++
	return t.putRow(buildCoinIndexKey(x.nextRow-1), append(row, changes...))
}

func (d *decoder) readIndexState() indexState {
	d.require(d.readByte() == coinIndexVersion)
	return indexState{d.readUint64(), d.readUint64(), d.readUint64(), replica.Stamp(d.readUint32())}
}

// truncate deletes the oldest rows while x is too large. The caller then appends a row, which stores the new state.
func (x *coinIndex) truncate(t transaction, totals Totals) error {
	coinCount := totals.Owned + totals.Sent + totals.Rotating
	maxSize := max(x.minSize, uint64(coinCount*indexSizePerCoin+totals.AccountCount*indexSizePerAccount))
	for end := min(x.firstRow+maxTruncatedRows, x.nextRow); x.size > maxSize && x.firstRow < end; x.firstRow++ {
		// A damaged row stays in the file, and may have had any stamp.
		key, newestStamp, size := buildCoinIndexKey(x.firstRow), x.newestStamp, x.size/(x.nextRow-x.firstRow)
		err := t.runUnlessDamaged(func() error {
			err := t.readRow(key, func(input *decoder) {
				newestStamp = input.readIndexState().newestStamp
				size, input.data = uint64(len(input.data)), nil
			})
			return errors.Join(err, t.rows.Delete(key))
		})
		if err != nil {
			return err
		}
		x.floor, x.size = max(x.floor, uint64(newestStamp)+1), x.size-min(size, x.size)
	}
	return nil
}

// The flags of an encoded coinChange.
const (
	changeFlagLeft = 1 << iota
	changeFlagSent
	changeFlagRepair
)

func appendCoinChange(buffer []byte, change *coinChange) []byte {
	stamps := change.Stamps
	hasRepair := stamps.Repair != 0 || stamps.Repaired != 0
	buffer = append(buffer, encodeFlag(change.hasLeft, changeFlagLeft)|encodeFlag(change.IsSent, changeFlagSent)|
		encodeFlag(hasRepair, changeFlagRepair))
	buffer = appendVersion(binary.AppendUvarint(buffer, uint64(change.Account)), change.Version)
	buffer = binary.AppendUvarint(buffer, uint64(stamps.Vote))
	if hasRepair {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(stamps.Repair)), uint64(stamps.Repaired))
	}
	if change.hasLeft {
		return buffer
	}
	return append(buffer, change.Memo[:]...)
}

func (d *decoder) readCoinChange() (change coinChange) {
	flags := d.readByte()
	change.hasLeft, change.IsSent = flags&changeFlagLeft != 0, flags&changeFlagSent != 0
	change.Account, change.Version = d.readUint32(), d.readVersion()
	change.Stamps.Vote = replica.Stamp(d.readUint32())
	if flags&changeFlagRepair != 0 {
		change.Stamps.Repair, change.Stamps.Repaired = replica.Stamp(d.readUint32()), quorum.Set(d.readUint32())
	}
	if !change.hasLeft {
		d.readFull(change.Memo[:])
	}
	return change
}
