package walletstore

import (
	"cmp"
	"context"
	"iter"

	"example.com/lodestone/internal/client"
)

// Export returns the backup of s, which is not in a host. The
// backup reads s when it is written, and ends with the error of ctx if that ends first.
// Damage ends it with [ErrCorrupt], or with skipsDamage costs the rows that it hit.
func (s *Store) Export(ctx context.Context, skipsDamage bool) *Backup {
	identity := Identity{Seed: s.Seed, HasLabels: s.HasLabels}
	return &Backup{
		Key: Key{FleetID: s.database.FleetID, Seed: s.Seed, HasLabels: s.HasLabels},
		records: func(yield func(record, error) bool) {
			if yieldLostKeys(yield, s.selectOwnTags(s.database.listLostKeys())) {
				s.selectExport(skipsDamage)(ctx, identity, yield)
			}
		},
	}
}

// Export is [Store.Export] for all wallets of a host. Each wallet is read at another instant.
func (d *Database) Export(ctx context.Context, skipsDamage bool) *Backup {
	skipsDamage = skipsDamage || d.config.SkipsLostCommit
	return &Backup{Key: d.Key, records: func(yield func(record, error) bool) {
		// A state that is older than the ledgers only repeats repairs. Without one, all since the first start would be.
		state, err := d.ReadRepairState()
		if err != nil {
			yield(record{}, err)
			return
		}
		if !yieldLostKeys(yield, d.listLostKeys()) || len(state) > 0 && !yield(record{repairState: state}, nil) {
			return
		}
		for _, number := range d.Catalog.SelectAccounts(func(*Account) bool { return true }) {
			store, err := d.OpenStore(number)
			if err == nil && !skipsDamage {
				err = store.DamageErr()
			}
			if err != nil {
				yield(record{}, err)
				return
			}
			if store.Name != "" && !store.selectExport(skipsDamage)(ctx, store.GetCurrentIdentity(), yield) {
				return
			}
		}
	}}
}

// ExportSalvage is [Store.Export] with skipsDamage for the wallet of d, which is no host and need not load.
func (d *Database) ExportSalvage(ctx context.Context) *Backup {
	return d.NewStore(Identity{Seed: d.Seed, HasLabels: d.HasLabels}).Export(ctx, true)
}

func (s *Store) selectExport(skipsDamage bool) func(context.Context, Identity, func(record, error) bool) bool {
	if skipsDamage {
		return s.exportSalvage
	}
	return s.export
}

func (s *Store) exportSalvage(ctx context.Context, identity Identity, yield func(record, error) bool) bool {
	salvaged, err := s.salvage()
	if err = cmp.Or(err, ctx.Err()); err != nil {
		yield(record{}, err)
		return false
	}
	return yieldLostKeys(yield, salvaged.lostKeys) && salvaged.yieldRecords(yield, identity)
}

// export yields the records of s as of one commit. Only the ledger and the open operations need that
// commit's transaction: a later commit changes no other operation, except for its key and result state.
func (s *Store) export(ctx context.Context, identity Identity, yield func(record, error) bool) bool {
	var h header
	var entries iter.Seq[client.Entry]
	var open []*Operation
	err := s.Sync()
	if err == nil {
		err = s.view(func(t transaction) (err error) {
			if h, err = t.readHeader(s.number); err != nil {
				return err
			}
			if entries, err = t.readEntries(s.number, &h); err != nil {
				return err
			}
			open, err = t.findOperations(s.number, termOpen)
			return err
		})
	}
	if err == nil {
		err = s.Sync() // The transaction may have seen a commit before syncedID did.
	}
	if err != nil || ctx.Err() != nil {
		yield(record{}, cmp.Or(err, ctx.Err()))
		return false
	}
	return yieldWallet(yield, identity, replayEntries(&s.Seed, entries).GetEntries(), func(yield func(*Operation, error) bool) {
		for operation, err := range s.ListOperations(0, true) {
			if err = cmp.Or(err, ctx.Err()); err == nil && operation.ID > h.lastID {
				return
			}
			if err == nil && len(open) > 0 && open[0].ID == operation.ID {
				operation, open = open[0], open[1:]
			}
			if !yield(operation, err) {
				return
			}
		}
	})
}
