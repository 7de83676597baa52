package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
)

var (
	// ErrAccountClosed means that [Host.CloseAccount] has closed the hosted wallet. Its ID cannot be used again.
	ErrAccountClosed = errors.New("the account is closed")
	// ErrNotEmpty means that a hosted wallet was not closed because it has coins, or may have.
	ErrNotEmpty = errors.New("the account is not empty")
)

// CloseAccountOptions configures [Host.CloseAccount].
type CloseAccountOptions struct {
	// AllowCoins also closes a wallet that has coins, which only [Host.ClosedAccount] can then spend.
	AllowCoins bool
	// AllowPending, with AllowCoins, leaves the pending transfers to [Host.Run]. Their callers may get
	// [ErrAccountClosed] instead of the outcome, so it is for an account that was closed before a restore.
	AllowPending bool
}

// CloseAccount durably and permanently ends all calls of the wallet id. The host keeps its history and coins for
// [Host.ClosedAccount]; it still repairs and counts them, and notices claims. It never reuses id, from which its seed derives. A repeat
// succeeds. With AllowCoins it first finishes the pending transfers, for up to [DefaultTimeout] plus 1 ms for each coin, and meanwhile
// refuses new changes with [ErrBusy]. The errors to expect are [ErrNotEmpty], [ErrNoQuorum] and those of [Host.Wallet].
func (h *Host) CloseAccount(id string, options CloseAccountOptions) error {
	return h.CloseAccountContext(context.Background(), id, options)
}

// CloseAccountContext is [Host.CloseAccount] that waits only until the deadline of ctx, if it has one.
// If ctx is cancelled first, it returns the context's error and leaves the account open.
func (h *Host) CloseAccountContext(ctx context.Context, id string, options CloseAccountOptions) error {
	w, err := h.findAccount(id)
	if err != nil {
		return err
	}
	if options.AllowCoins {
		w.closingCount.Add(1)
		defer w.closingCount.Add(-1)
	}
	// A call that has passed the check of closingCount may still start a transfer.
	for err = w.attemptClosure(ctx, options); errors.Is(err, errTransferPending); err = w.attemptClosure(ctx, options) {
		if err := w.finishIntents(ctx); err != nil {
			return err
		}
	}
	if err := w.syncAfter(err); err != nil {
		return err
	}
	return h.resumeClosedAccount(ctx, w)
}

// finishIntents drives and settles the pending transfers of an account that is being closed, and reports none of them.
func (w *Wallet) finishIntents(ctx context.Context) error {
	versions := w.client.ListIntentVersions()
	diagnosis := w.startDiagnosis(ctx, len(versions))
	results, err := awaitResult(ctx, len(versions), func(timeout time.Duration, done func([]client.TransferResult, error)) client.Cancel {
		return w.client.Await(versions, timeout, done)
	})
	w.lastTransferSize.Store(int64(len(results)))
	pending := slices.DeleteFunc(results, func(result client.TransferResult) bool {
		return result.Outcome != client.OutcomePending
	})
	cause := diagnosis.finish(len(pending) > 0)
	if w.store.IsAccountClosed() {
		return nil
	}
	if err == nil && len(pending) > 0 {
		err = buildQuorumError(fmt.Sprintf("%d coins of wallet %q are pending", len(pending), w.ID()), cause, "the account is still open")
	}
	if err == nil { // A closed account could store no change or refund, and so not answer the repeat of its receive.
		_, err = w.settleReceives(ctx)
	}
	return w.syncAfter(err)
}

var errTransferPending = errors.New("the account has a pending transfer")

// attemptClosure queues the closure of the account if options allow it in the present state, and ctx is not cancelled.
func (w *Wallet) attemptClosure(ctx context.Context, options CloseAccountOptions) (err error) {
	var sendCount uint32
	w.client.RunLocked(func(locked client.Locked) { sendCount, err = w.sendCount, w.checkClosure(ctx, locked, options) })
	awaitsTransfers := !options.AllowCoins || !options.AllowPending
	if err == nil && awaitsTransfers && !w.store.IsAccountClosed() {
		err = w.finishOwnTransfers(ctx, options)
	}
	w.client.RunLocked(func(locked client.Locked) {
		if w.store.IsAccountClosed() {
			err = nil
			return
		}
		err = cmp.Or(err, w.checkClosure(ctx, locked, options))
		if err == nil && awaitsTransfers && w.sendCount != sendCount {
			err = errTransferPending
		}
		if err == nil {
			w.store.CloseAccount()
			locked.Close(ErrAccountClosed)
			w.events.close()
		}
	})
	return err
}

// checkClosure returns why ctx or the account's own ledger prevents its closure under options, or nil.
func (w *Wallet) checkClosure(ctx context.Context, locked client.Locked, options CloseAccountOptions) error {
	switch balance := locked.GetBalance(); {
	case errors.Is(ctx.Err(), context.Canceled):
		return ctx.Err()
	case options.AllowCoins:
		if !options.AllowPending && (locked.HasIntents() || locked.HasReservations()) {
			return errTransferPending
		}
	case locked.IsRestoring():
		return fmt.Errorf("%w: the restore of wallet %q is unfinished, and may find coins", ErrNotEmpty, w.ID())
	case balance != client.Balance{}:
		return fmt.Errorf("%w: wallet %q has %d owned coins, %d in a pending transfer, and %d sent that no check has seen claimed",
			ErrNotEmpty, w.ID(), balance.Owned, balance.Incoming+balance.Rotating, balance.Sent)
	}
	return nil
}

// checkAccount returns the error with which a closed or closing account refuses the new request, or nil.
// It still answers the repeat of a transfer, whose caller must learn whether the coins were taken.
func (w *Wallet) checkAccount(request *operation.Request) error {
	// The change, refund or cancel of a transfer returns the account's own money.
	isReturn := request.Peer != nil && request.Kind != operation.KindSend && request.Price == 0
	isPayoutKind := request.Peer == nil && request.Kind != operation.KindReceive && request.Kind != operation.KindMint
	switch {
	case w.isClosedAccount() || w.isPayout && !isReturn && !isPayoutKind:
		return ErrAccountClosed
	case w.closingCount.Load() > 0 && !isReturn:
		return fmt.Errorf("%w: an account that is being closed admits none; nothing was changed", ErrBusy)
	default:
		return nil
	}
}

// WalletForRepeat is [Host.Wallet] that also returns a closed account if it has an operation with the idempotency key.
// That wallet gives the results of its stored transfers, and refuses every change. While an open [Gap] may hide
// an operation with key, [ErrOutcomeUnknown] replaces [ErrNotExist] and [ErrAccountClosed].
func (h *Host) WalletForRepeat(id, key string) (*Wallet, error) {
	return h.WalletForRepeatWithRestoreID(id, key, 0)
}

// WalletForRepeatWithRestoreID is [Host.WalletForRepeat] for a key that was created under restoreID, which may be 0.
func (h *Host) WalletForRepeatWithRestoreID(id, key string, restoreID RestoreID) (*Wallet, error) {
	w, err := h.findAccount(id)
	if errors.Is(err, ErrNotExist) {
		return nil, h.refuseUnknownKey(id, key, restoreID, err)
	} else if err != nil || !w.store.IsAccountClosed() {
		return w, err
	}
	if hasKey, err := w.hasSyncedKey(key); err != nil {
		return nil, err
	} else if !hasKey {
		return nil, h.refuseUnknownKey(id, key, restoreID, fmt.Errorf("wallet %q: %w", id, ErrAccountClosed))
	}
	return w, nil
}

// IsKeyUnusedByIdleWallet reports whether the wallet id is not in memory, has no operation with the idempotency key,
// and has no open gap that may hide one. It loads no wallet. After false, ask [Wallet.OperationByKey] and [Wallet.Gap].
func (h *Host) IsKeyUnusedByIdleWallet(id, key string) bool {
	h.mutex.RLock()
	account, exists := h.database.Catalog.FindAccount(id)
	h.mutex.RUnlock()
	if !exists || !account.IsInService() || h.wallets.Find(account.Number) != nil {
		return false
	}
	mayHaveGap := account.IsGapOpen || account.IsGapMissing || h.database.GetGap().IsOpen
	return !mayHaveGap && h.database.IsKeyAbsent(account.Number, key)
}

// HostBalance is a result of [Host.Balance].
type HostBalance struct {
	// Balance is the sum over the open and the closed accounts. RestoreUnfinished is set if any has it.
	Balance
	// WalletCount counts the open accounts.
	WalletCount int `json:"wallet_count"`
	// RestoringCount and DamagedCount count the wallets whose restore is unfinished, and those that the sum omits.
	RestoringCount int `json:"restoring_count"`
	DamagedCount   int `json:"damaged_count"`
}

// Balance adds up the stored balances of all accounts, also the closed ones. It asks no server, and loads no wallet.
// A coin that one hosted wallet has paid to another also counts as sent until the payer sees the claim.
func (h *Host) Balance() HostBalance {
	totals := h.database.Catalog.GetTotals()
	totals.Suspect += h.group.Load().CountSuspect()
	return HostBalance{
		Balance:     convertBalance(totals.Amounts, totals.Suspect, h.Fleet().GetUnit(), totals.RestoringCount > 0),
		WalletCount: totals.AccountCount, RestoringCount: totals.RestoringCount, DamagedCount: totals.DamagedCount,
	}
}

// CountCoins is [Wallet.CountCoins] for the sum of all accounts.
func (h *Host) CountCoins() Balance { return convertCounts(h.database.Catalog.GetTotals().Balance) }
