package wallet

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/walletstore"
)

// HostGap is a result of [Host.Gap].
type HostGap struct {
	// Gap is the latest one of the whole host. Its wallets share the RestoreID.
	Gap
	// OpenCount counts the wallets with an open gap, also one of their own from [Host.RecoverWallet].
	OpenCount int `json:"open_count"`
}

// Gap returns the latest gap of the whole host. It asks no server.
func (h *Host) Gap() HostGap {
	stored := h.database.GetGap()
	gap := HostGap{Gap: Gap{stored.RestoreID, stored.IsOpen, gapCauses[stored.Cause]}}
	for _, w := range h.listOpenAccounts() {
		if w.client.GetGap().IsOpen {
			gap.OpenCount++
		}
	}
	return gap
}

// AcknowledgeGap is [Wallet.AcknowledgeGap] for the gap id of the host: in each wallet
// that has that gap, and in those that are created later. The error to expect is [ErrOtherGap].
func (h *Host) AcknowledgeGap(id RestoreID) error {
	return h.changeGap(func(gap *walletstore.Gap, wallets []*Wallet) error {
		if id != gap.RestoreID {
			return fmt.Errorf("%w: it is %s, expected %s", ErrOtherGap, id, gap.RestoreID)
		}
		for _, w := range wallets {
			_ = w.client.AcknowledgeGap(id) // A wallet with another gap keeps it.
		}
		gap.IsOpen = false
		return nil
	})
}

// ConfirmMove is [Wallet.ConfirmMove] for all wallets of the host. After [ErrNotMoved] it has changed none.
func (h *Host) ConfirmMove() error {
	return h.changeGap(func(gap *walletstore.Gap, wallets []*Wallet) error {
		isCopy := gap.Cause == ledger.CauseCopy
		for _, w := range wallets {
			own := w.client.GetGap()
			if err := own.CheckMove(); err != nil && (own.IsOpen || isCopy) {
				return err
			}
		}
		for _, w := range wallets {
			w.client.ConfirmMove()
		}
		if isCopy {
			gap.Cause, gap.IsOpen = ledger.CauseMove, gap.IsOpen && gap.WasOpen
		}
		return nil
	})
}

// changeGap calls change with the host's gap and its wallets in service, while no call reaches them.
// It stores the gap once the wallets are synced, so that after a crash the repeat still has work to do.
func (h *Host) changeGap(change func(gap *walletstore.Gap, wallets []*Wallet) error) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return ErrClosed
	}
	gap, wallets := h.database.GetGap(), slices.DeleteFunc(slices.Clone(h.walletsByID), isOutOfService)
	if err := change(&gap, wallets); err != nil {
		return err
	}
	if err := h.database.Sync(); err != nil {
		return err
	}
	return h.database.SetGap(gap)
}

func isOutOfService(w *Wallet) bool { return w.store.IsAccountClosed() || w.store.DamageErr() != nil }

// spreadGap gives every wallet the gap that one has noticed by itself, since all share one database.
func (h *Host) spreadGap() error {
	return h.changeGap(func(gap *walletstore.Gap, wallets []*Wallet) error {
		index := slices.IndexFunc(wallets, func(w *Wallet) bool {
			own := w.client.GetGap()
			return own.IsUnexplained() && own.RestoreID != gap.RestoreID
		})
		if index < 0 {
			return nil
		}
		*gap = gap.BuildNext(wallets[index].client.GetGap().RestoreID, ledger.CauseUnexplainedTransfer)
		slog.Warn("the servers show a transfer that the wallet has no record of: "+
			"it has returned to an earlier state, or a copy is in use; a restore will find the coins",
			"wallet", wallets[index].ID(), "restore_id", gap.RestoreID)
		for _, w := range wallets {
			w.client.BeginGap(gap.RestoreID, gap.Cause)
		}
		return nil
	})
}

// scheduleGapSpread runs spreadGap soon, and then has Run search. It does not block.
func (h *Host) scheduleGapSpread() {
	if h.isGapSpreadDue.Swap(true) {
		return
	}
	go func() {
		h.gapSpreadMutex.Lock()
		defer h.gapSpreadMutex.Unlock()
		h.isGapSpreadDue.Store(false)
		if err := h.spreadGap(); err != nil && !errors.Is(err, ErrClosed) {
			slog.Error("the gap of the host is not stored; the next start stores it", "error", err)
		}
		h.signalRestore()
	}()
}

// completeGaps finishes what an earlier process has left: a restore without a gap, or a gap of only some wallets.
func (h *Host) completeGaps() error {
	err := h.changeGap(func(gap *walletstore.Gap, wallets []*Wallet) error {
		for _, w := range wallets {
			if !w.client.IsGapMissing() {
				continue
			}
			if gap.RestoreID == 0 {
				*gap = gap.BuildNext(walletstore.GenerateRestoreID(), ledger.CauseRestore)
			}
			w.client.BeginGap(gap.RestoreID, ledger.CauseRestore)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return h.spreadGap()
}

// buildInitialEntries returns the entries of a new wallet, which has a gap if its ID may have been in use.
// isLost means that the host may have lost that wallet in another way than by its own gap. The caller holds mutex.
func (h *Host) buildInitialEntries(isLost bool) []client.Entry {
	gap := h.database.GetGap()
	switch {
	case !isLost && !h.database.MayLackWallets():
		return nil
	case !isLost && gap.IsOpen && gap.Cause == ledger.CauseCopy:
		return []client.Entry{ledger.BuildGapEntry(gap.RestoreID, ledger.CauseCopy)}
	case gap.IsOpen:
		return []client.Entry{ledger.BuildGapEntry(gap.RestoreID, ledger.CauseRestore)}
	case isLost:
		return []client.Entry{ledger.BuildGapEntry(walletstore.GenerateRestoreID(), ledger.CauseRestore)}
	default:
		id := cmp.Or(gap.RestoreID, walletstore.GenerateRestoreID())
		closed := client.Gap{RestoreID: id, Cause: ledger.CauseRestore}
		return []client.Entry{closed.BuildStateEntry(), {Kind: client.EntryRecreated}}
	}
}
