package wallet

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/walletstore"
)

// HostGap is a result of [Host.Gap].
type HostGap struct {
	// Gap is the latest one of the whole host. Its wallets share the RestoreID.
	Gap
	// OpenCount counts the open accounts with an open gap, also one of their own from [Host.RecoverWallet].
	OpenCount int `json:"open_count"`
	// TokensSuspended is [Host.AreTokensSuspended].
	TokensSuspended bool `json:"tokens_suspended,omitempty"`
}

// Gap returns the latest gap of the whole host. It asks no server.
func (h *Host) Gap() HostGap {
	stored := h.database.GetGap()
	gap := Gap{stored.RestoreID, stored.IsOpen, gapCauses[stored.Cause]}
	return HostGap{gap, h.database.Catalog.GetTotals().OpenGapCount, h.AreTokensSuspended()}
}

// AcknowledgeGap is [Wallet.AcknowledgeGap] for the gap id of the host: in each open account
// that has that gap, and in those that are created later. The error to expect is [ErrOtherGap].
func (h *Host) AcknowledgeGap(id RestoreID) error {
	return h.changeGap(func(gap *walletstore.Gap) error {
		if id != gap.RestoreID {
			return fmt.Errorf("%w: it is %s, expected %s", ErrOtherGap, id, gap.RestoreID)
		}
		gap.IsOpen = false
		numbers := h.selectOpenAccounts(func(a *walletstore.Account) bool { return a.RestoreID == id && a.IsGapOpen })
		return h.visitWallets(numbers, func(w *Wallet) error {
			// A wallet with another gap keeps it, and one that is damaged or was closed meanwhile needs no answer.
			if err := w.closeGap(id); !errors.Is(err, ErrOtherGap) && w.store.DamageErr() == nil && w.Err() == nil {
				return err
			}
			return nil
		})
	})
}

// ConfirmMove is [Wallet.ConfirmMove] for all wallets of the host. After [ErrNotMoved] it has changed none.
func (h *Host) ConfirmMove() error {
	return h.changeGap(func(gap *walletstore.Gap) error {
		isCopy := gap.Cause == ledger.CauseCopy
		refutesMove := func(own client.Gap) bool { return (own.IsOpen || isCopy) && own.CheckMove() != nil }
		_, refuting, err := h.findGap(refutesMove)
		if err := cmp.Or(err, refuting.CheckMove()); err != nil {
			return err
		}
		if isCopy {
			gap.Cause, gap.IsOpen = ledger.CauseMove, gap.IsOpen && gap.WasOpen
		}
		numbers := h.selectAccounts(func(a *walletstore.Account) bool { return a.GapCause == ledger.CauseCopy })
		return h.visitWallets(numbers, func(w *Wallet) error {
			w.client.ConfirmMove()
			return nil
		})
	})
}

// refuseUnknownKey returns refusal, which denies that the missing or closed account id has an operation with key.
// It returns [ErrOutcomeUnknown] instead if an open gap may hide one. restoreID is that of the key, or 0.
func (h *Host) refuseUnknownKey(id, key string, restoreID RestoreID, refusal error) error {
	gap := h.database.GetGap()
	// The acknowledgement of the host's gap leaves it open in a closed account, and covers that account's callers too.
	if account, _ := h.database.Catalog.FindAccount(id); account.IsGapOpen && account.RestoreID != gap.RestoreID {
		gap = walletstore.Gap{RestoreID: account.RestoreID, IsOpen: true}
	}
	if key == "" || !gap.IsOpen || findRestoreID(key, restoreID) == gap.RestoreID {
		return refusal
	}
	return fmt.Errorf("%w: %s, and the open gap %s may hide an earlier request with this idempotency key; "+
		"this call changed nothing", ErrOutcomeUnknown, refusal.Error(), gap.RestoreID)
}

// findGap returns the ID and the gap of an open account for whose gap isMatch is true, or the zero values.
// A closed one says nothing about the host: its user may have spent its coins from an earlier release's export.
func (h *Host) findGap(isMatch func(client.Gap) bool) (id string, gap client.Gap, err error) {
	for _, number := range h.selectOpenAccounts(func(a *walletstore.Account) bool { return isMatch(a.GetGap()) }) {
		w, err := h.loadWalletInService(number)
		if err != nil {
			return "", gap, err
		}
		if w != nil && isMatch(w.client.GetGap()) {
			return w.ID(), w.client.GetGap(), nil
		}
	}
	return "", gap, nil
}

// changeGap calls change with the host's gap and a current catalog, while no new call reaches a wallet.
// It stores the gap once the wallets are synced, so that after a crash the repeat still has work to do.
func (h *Host) changeGap(change func(gap *walletstore.Gap) error) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return ErrClosed
	}
	if err := h.syncCatalog(); err != nil {
		return err
	}
	gap := h.database.GetGap()
	if err := change(&gap); err != nil {
		return err
	}
	return h.database.SetGap(gap)
}

// spreadGap gives every wallet the gap that one has noticed by itself, since all share one database.
func (h *Host) spreadGap() error {
	return h.changeGap(func(gap *walletstore.Gap) error {
		id, noticed, err := h.findGap(func(own client.Gap) bool {
			return own.IsUnexplained() && own.RestoreID != gap.RestoreID
		})
		if !noticed.IsUnexplained() {
			return err
		}
		*gap = gap.BuildNext(noticed.RestoreID, ledger.CauseUnexplainedTransfer)
		slog.Warn("the servers show a transfer that the wallet has no record of: "+
			"it has returned to an earlier state, or a copy is in use; a restore will find the coins",
			"wallet", id, "restore_id", gap.RestoreID)
		return h.beginGapInAccounts(gap, h.selectAccounts(func(*walletstore.Account) bool { return true }))
	})
}

// beginGapInAccounts begins gap in the accounts numbers, which include every closed one that lacks it.
func (h *Host) beginGapInAccounts(gap *walletstore.Gap, numbers []uint32) error {
	gap.IncludesClosedAccounts = true
	// A caller may hold a wallet that is in memory, so those get the gap first.
	isEvicted := func(number uint32) bool { return h.wallets.Find(number) == nil }
	loaded := slices.DeleteFunc(slices.Clone(numbers), isEvicted)
	return h.visitWallets(append(loaded, numbers...), func(w *Wallet) (err error) {
		w.client.BeginGap(gap.RestoreID, gap.Cause)
		if !w.isClosedAccount() {
			return nil
		}
		// A closure since the lookup has ended the client of w.
		if w, err = h.loadWalletInService(w.store.GetNumber()); w != nil {
			w.client.BeginGap(gap.RestoreID, gap.Cause)
		}
		return err
	})
}

// completeClosedAccounts gives them the only kind of gap that releases up to v0.5.0 began in the open accounts alone.
func (h *Host) completeClosedAccounts(gap *walletstore.Gap) error {
	if gap.Cause != ledger.CauseUnexplainedTransfer || gap.IncludesClosedAccounts {
		return nil
	}
	lacksGap := func(a *walletstore.Account) bool { return a.IsClosed && a.RestoreID != gap.RestoreID }
	return h.beginGapInAccounts(gap, h.selectAccounts(lacksGap))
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
		for err := h.spreadGap(); err != nil && !errors.Is(err, ErrClosed); err = h.spreadGap() {
			slog.Error("the gap of the host is not stored; a retry or the next start stores it", "error", err)
			if h.Err() != nil {
				break
			}
			time.Sleep(restoreRetryInterval)
		}
		h.signalRestore()
	}()
}

// completeGaps finishes what an earlier process has left: a restore without a gap, or a gap of only some wallets.
func (h *Host) completeGaps() error {
	err := h.changeGap(func(gap *walletstore.Gap) error {
		next := *gap
		if next.RestoreID == 0 {
			next = gap.BuildNext(walletstore.GenerateRestoreID(), ledger.CauseRestore)
		}
		var isBegun atomic.Bool
		numbers := h.selectOpenAccounts(func(a *walletstore.Account) bool { return a.IsGapMissing })
		err := h.visitWallets(numbers, func(w *Wallet) error {
			if w.client.IsGapMissing() {
				w.client.BeginGap(next.RestoreID, ledger.CauseRestore)
				isBegun.Store(true)
			}
			return nil
		})
		if isBegun.Load() {
			*gap = next
		}
		if err != nil {
			return err
		}
		return h.completeClosedAccounts(gap)
	})
	if err != nil {
		return err
	}
	return cmp.Or(h.database.LogGap(), h.spreadGap())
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
