package walletstore

import (
	"errors"
	"fmt"
)

var errReadOnly = errors.New("the wallet is open read-only")

// RefuseChanges ends the opening of a Database with [Config.IsReadOnly]. Its earlier changes are only
// in memory, so the caller must not show a payment or send a packet before this call.
func (d *Database) RefuseChanges() error {
	err := d.Sync()
	d.refusesChanges.Store(true)
	return err
}

// checkWritable returns an error that wraps [ErrStorage] after RefuseChanges.
func (d *Database) checkWritable() error {
	if d.refusesChanges.Load() {
		return fmt.Errorf("%w: %w", ErrStorage, errReadOnly)
	}
	return nil
}
