package walletstore

import (
	"cmp"
	"context"
	"errors"
	"iter"

	"example.com/lodestone/internal/client"
)

// Export returns the backup of s as a wallet of its own, also if it is in a host. The
// backup reads s when it is written, and ends with the error of ctx if that ends first.
func (s *Store) Export(ctx context.Context) *Backup {
	identity := Identity{Seed: s.Seed, HasLabels: s.HasLabels}
	return &Backup{
		Key:     Key{FleetID: s.database.FleetID, Seed: s.Seed, HasLabels: s.HasLabels},
		records: func(yield func(record, error) bool) { s.export(ctx, identity, yield) },
	}
}

// Export is [Store.Export] for a host with the wallets of stores. Each wallet is read at another instant.
// Of a damaged one it has what precedes the damage, and at least the identity, from which a restore finds the coins.
func (d *Database) Export(ctx context.Context, stores []*Store) *Backup {
	return &Backup{Key: d.Key, records: func(yield func(record, error) bool) {
		for _, store := range stores {
			if store.Name != "" && !store.exportReadableRecords(ctx, yield) {
				return
			}
		}
	}}
}

func (s *Store) exportReadableRecords(ctx context.Context, yield func(record, error) bool) bool {
	hasIdentity, isDamaged := false, false
	identity := s.GetCurrentIdentity()
	isComplete := s.export(ctx, identity, func(item record, err error) bool {
		isDamaged, hasIdentity = errors.Is(err, ErrCorrupt), hasIdentity || item.identity != nil
		return !isDamaged && yield(item, err)
	})
	return isComplete || isDamaged && (hasIdentity || yield(record{identity: &identity}, nil))
}

// export yields the records of s as of one commit. Only the ledger and the open operations need that
// commit's transaction: a later commit changes no other operation, except for its key and report state.
func (s *Store) export(ctx context.Context, identity Identity, yield func(record, error) bool) bool {
	var h header
	var entries iter.Seq[client.Entry]
	var open []*Operation
	err := s.syncUnlessDamaged()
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
		err = s.syncUnlessDamaged() // The transaction may have seen a commit before syncedID did.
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

func (s *Store) syncUnlessDamaged() error {
	if s.DamageErr() != nil {
		return nil
	}
	return s.Sync()
}
