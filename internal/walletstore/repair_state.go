package walletstore

import (
	"encoding/binary"
	"errors"
	"math"

	"example.com/lodestone/internal/protocol/coin"
)

// StoreRepairState durably replaces the state of a host's repairs. Damage of its page loses it, without an error.
func (d *Database) StoreRepairState(state []byte) error {
	// No notice repeats a recovery that the state has, so its event must be durable first.
	//safeguard:drop recovery-event-precedes-repair-state
	if err := d.commitLogChange(logChange{}, 0); err != nil {
		return err
	}
	return d.file.update(func(t transaction) error { return t.putHostRow(tableRepairState, state) })
}

// ReadRepairState returns the argument of the last [Database.StoreRepairState], or nil if there is none or it is lost.
func (d *Database) ReadRepairState() (state []byte, err error) {
	err = d.readHostRow(tableRepairState, func(input *decoder) { state, input.data = input.data, nil })
	return state, err
}

// ReadInitialIncarnations returns for each server the lowest incarnation that any wallet with coins had handled
// when the host was first indexed, or 0 if that is unknown. A host without a repair state starts from there.
func (d *Database) ReadInitialIncarnations() (incarnations [coin.MaxServers]uint32, err error) {
	err = d.readHostRow(tableInitialIncarnations, func(input *decoder) {
		for server := range incarnations {
			incarnations[server] = input.readUint32()
		}
	})
	return incarnations, err
}

// putInitialIncarnations stores incarnations, in which math.MaxUint32 means that no wallet has coins.
func (t transaction) putInitialIncarnations(incarnations [coin.MaxServers]uint32) error {
	var row []byte
	for _, incarnation := range incarnations {
		row = binary.AppendUvarint(row, uint64(incarnation%math.MaxUint32))
	}
	return t.putHostRow(tableInitialIncarnations, row)
}

// putHostRow writes the only row of table, unless its page is damaged.
func (t transaction) putHostRow(table byte, row []byte) error {
	return t.runUnlessDamaged(func() error { return t.putRow(buildTablePrefix(hostNumber, table), row) })
}

// readHostRow calls decode with the only row of table, unless that is missing or damaged.
func (d *Database) readHostRow(table byte, decode func(*decoder)) error {
	err := d.file.view(func(t transaction) error { return t.readRow(buildTablePrefix(hostNumber, table), decode) })
	if errors.Is(err, ErrCorrupt) {
		return nil
	}
	return err
}
