package walletstore

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io/fs"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/vfs"
)

// Gap is the latest gap of a whole directory.
// Each wallet's ledger has its own copy, and a new wallet of a host gets this one.
type Gap struct {
	RestoreID client.RestoreID `json:"restore_id"`
	Cause     client.GapCause  `json:"cause"`
	IsOpen    bool             `json:"is_open"`
	// WasOpen is IsOpen before this gap.
	WasOpen bool `json:"was_open"`
	// IncludesClosedAccounts means that a gap with ledger.CauseUnexplainedTransfer has begun in the closed accounts too.
	IncludesClosedAccounts bool `json:"includes_closed_accounts,omitempty"`
}

// GenerateRestoreID returns the ID for a new gap.
func GenerateRestoreID() client.RestoreID {
	var id [8]byte
	_, _ = rand.Read(id[:]) // crypto/rand.Read never returns an error.
	return client.RestoreID(max(binary.BigEndian.Uint64(id[:]), 1))
}

// BuildNext returns the open gap id that follows g.
func (g Gap) BuildNext(id client.RestoreID, cause client.GapCause) Gap {
	return Gap{RestoreID: id, Cause: cause, IsOpen: true, WasOpen: g.IsOpen}
}

func (g Gap) buildEntry() client.Entry { return ledger.BuildGapEntry(g.RestoreID, g.Cause) }

// buildReplacementGap returns the gap of a wallet that replaces a lost or damaged one.
func buildReplacementGap() Gap { return Gap{}.BuildNext(GenerateRestoreID(), ledger.CauseRestore) }

// GetGap returns the latest gap of the directory, or the zero value.
func (d *Database) GetGap() Gap { return *d.gap.Load() }

// MayLackWallets reports whether d is a host with the file [RestoredFileName].
func (d *Database) MayLackWallets() bool { return d.mayLackWallets.Load() }

// SetGap durably replaces the gap of the directory, and changes no wallet. In a host, a new gap
// creates the file [RestoredFileName], and a confirmed move removes it unless it is older than that gap.
func (d *Database) SetGap(gap Gap) error {
	d.keyFileMutex.Lock()
	defer d.keyFileMutex.Unlock()
	previous := d.GetGap()
	if err := d.Err(); err != nil || gap == previous {
		return err
	}
	if err := d.checkWritable(); err != nil {
		return err
	}
	record, err := d.readRollbackRecord()
	if err != nil {
		return err
	}
	if gap.RestoreID != previous.RestoreID {
		err = d.setMayLackWallets(true)
	} else if gap.Cause != previous.Cause && gap.Cause == ledger.CauseMove {
		err = d.setMayLackWallets(record.HadRestoredFile)
	}
	if err != nil {
		return err
	}
	record.Gap = gap
	if err := d.writeRollbackRecord(record); err != nil {
		return err
	}
	d.gap.Store(&gap)
	return d.LogGap()
}

// setMayLackWallets creates or removes the file RestoredFileName of a host. The caller then syncs the directory.
func (d *Database) setMayLackWallets(mayLackWallets bool) (err error) {
	if !d.IsHost || mayLackWallets == d.MayLackWallets() {
		return nil
	}
	switch path := d.config.getPath(RestoredFileName); {
	case d.postgres != nil:
		err = d.storeRestoredMark(mayLackWallets)
	case mayLackWallets:
		err = vfs.WriteFile(d.config.FS, path, nil)
	default:
		err = d.config.FS.Remove(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.mayLackWallets.Store(mayLackWallets)
	return nil
}
