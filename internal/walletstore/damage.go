package walletstore

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
)

var errNoReadableWallet = fmt.Errorf("%w: no wallet of %s is readable, so it is damaged or from another key file", ErrCorrupt, databaseFileName)

// addRecoveryAdvice returns err, with the way back if it wraps ErrCorrupt.
func (c *Config) addRecoveryAdvice(err error) error {
	if !errors.Is(err, ErrCorrupt) {
		return err
	} else if c.Postgres != nil {
		return fmt.Errorf("%w; the coins are not lost: restore a backup of the database or of the host", err)
	}
	return fmt.Errorf("%w; the file was left as it is and the coins are not lost: restore a backup, or %s with %s, into a new directory "+
		"that has copies of wallet.db.commits and any wallet.rollback; "+
		"unless the root page is damaged, "+
		"'lodestone wallet backup --skip-damaged' writes a backup with the readable history",
		err, c.getKeyPath(), c.getPath(FleetFileName))
}

// registerSalvagedStores writes the catalog rows of d.salvagedStores again. A new partition after a damaged
// last branch removes the catalog under that branch, which may have had the only readable copy of their names.
func (d *Database) registerSalvagedStores(t transaction) error {
	for _, store := range d.salvagedStores {
		if err := t.registerWallet(store.number, new(store.GetCurrentIdentity())); err != nil {
			return err
		}
	}
	d.salvagedStores = nil
	return nil
}

// isIsolatedDamage reports whether err, from the rows of one wallet, leaves the other wallets in service.
func (d *Database) isIsolatedDamage(err error) bool { return d.IsHost && errors.Is(err, ErrCorrupt) }

// DamageErr returns an error that wraps [ErrCorrupt] once a read or write of a hosted wallet has met
// damage, and otherwise nil. Every later write of s fails with it. It does no I/O.
func (s *Store) DamageErr() error {
	if err := s.damageErr.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *Store) markDamaged(cause error) {
	err := s.describeDamage(cause)
	if s.damageErr.CompareAndSwap(nil, &err) {
		s.database.Catalog.markDamaged(s.GetNumber(), err)
		logDamage(s.Name, err)
	}
}

func (s *Store) describeDamage(cause error) error {
	return fmt.Errorf("hosted wallet %q: %w; its rows were left as they are and its coins are not lost: "+
		"the administrator can create the wallet again with the option \"recover\", which finds its coins and keeps its readable history. "+
		"Until then the host's backup needs the option \"skip_damaged\"", s.Name, cause)
}

func logDamage(name string, err error) {
	slog.Error("hosted wallet is damaged", "wallet", name, "error", err)
}

// view runs read, which reads only rows of s, on the last commit.
func (s *Store) view(read func(transaction) error) error {
	err := s.database.file.view(read)
	if s.database.isIsolatedDamage(err) {
		s.markDamaged(err)
		return s.DamageErr()
	}
	return s.database.config.addRecoveryAdvice(err)
}

// VerifyRows reads every row of s, so that [Store.DamageErr] then shows any damage. It returns that or another error.
func (s *Store) VerifyRows() error {
	return s.view(func(t transaction) error {
		for key, value := range t.rows.Ascend(buildTablePrefix(s.number, 0), buildTablePrefix(s.number, math.MaxUint8)) {
			if key[walletNumberSize] == tableIndex {
				continue // It is not sealed.
			}
			if err := t.keys.decodeRow(key, value, func(input *decoder) { input.data = nil }); err != nil {
				return err
			}
		}
		return nil
	})
}

// writeIsolated is write, except that the damage of a hosted wallet undoes only its own changes.
func (s *Store) writeIsolated(t transaction, changes []change) error {
	if s.DamageErr() != nil {
		return nil
	}
	err := convertTreeError(t.rows.RunAtomically(func() error { return s.write(t, changes) }))
	if s.database.isIsolatedDamage(err) {
		s.markDamaged(err)
		return nil
	}
	return err
}
