package walletstore

import (
	"errors"
	"fmt"
	"log/slog"
	"math"

	"example.com/lodestone/internal/treefile"
)

// catalogNumber is the partition that holds a second copy of each hosted
// wallet's name and closure, so that both are still known after the loss of its header.
const catalogNumber walletNumber = math.MaxUint32

var errNoReadableWallet = fmt.Errorf("%w: no wallet of %s is readable, so it is damaged or from another key file", ErrCorrupt, databaseFileName)

// addRecoveryAdvice returns err, with the way back if it wraps ErrCorrupt.
func (c *Config) addRecoveryAdvice(err error) error {
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	return fmt.Errorf("%w; the file was left as it is and the coins are not lost: restore a backup, or %s with %s, into a new directory "+
		"that has copies of wallet.db.commits and any wallet.rollback; "+
		"unless the root page is damaged, 'lodestone wallet backup --skip-damaged' writes a backup with the readable history",
		err, c.getKeyPath(), c.getPath(FleetFileName))
}

func buildNameKey(number walletNumber) []byte {
	return buildRowKey(catalogNumber, tableName, uint64(number))
}

// registerWallet includes number in the wallet count and, if identity has a name, writes its row of the catalog.
func (t transaction) registerWallet(number walletNumber, identity *Identity) error {
	t.rows.SetSequence(max(t.rows.Sequence(), uint64(number)+1))
	if identity.Name == "" {
		return nil
	}
	row := append(appendBytes(nil, []byte(identity.Name)), encodeFlag(identity.isClosed, walletFlagClosed))
	// The header has the name too, so a damaged page of the catalog need not prevent new wallets.
	if err := t.rows.RunAtomically(func() error { return t.putRow(buildNameKey(number), row) }); !errors.Is(err, treefile.ErrDamaged) {
		return err
	}
	return nil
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

// loadStore returns the Store of a wallet. One of a host may be damaged, and then has only its
// Identity, which is empty if the rows of its header and of the catalog are both lost.
func (d *Database) loadStore(number walletNumber) (*Store, error) {
	store := &Store{database: d, number: number}
	err := d.file.view(store.load)
	if !d.isIsolatedDamage(err) {
		return store, d.config.addRecoveryAdvice(err)
	}
	store = &Store{database: d, number: number}
	if err := d.file.view(store.salvageIdentity); err != nil {
		return store, err
	}
	store.damageErr.Store(new(store.describeDamage(err)))
	if store.Name != "" {
		d.salvagedStores = append(d.salvagedStores, store)
	}
	return store, nil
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
	if s.damageErr.CompareAndSwap(nil, new(s.describeDamage(cause))) {
		s.logDamage()
	}
}

func (s *Store) describeDamage(cause error) error {
	return fmt.Errorf("hosted wallet %q: %w; its rows were left as they are and its coins are not lost: "+
		"the administrator can create the wallet again with the option \"recover\", which finds its coins and keeps its readable history. "+
		"Until then the host's backup needs the option \"skip_damaged\"", s.Name, cause)
}

func (s *Store) logDamage() {
	if err := s.DamageErr(); err != nil {
		slog.Error("hosted wallet is damaged", "wallet", s.Name, "error", err)
	}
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
