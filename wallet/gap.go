package wallet

import (
	"cmp"
	"fmt"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
)

// Errors that concern a [Gap]. The call changed nothing.
var (
	// ErrRestoredCoins means that a request needs a restored coin; see [Balance.Restored].
	// [Wallet.Rotate] with [RotateRequest.Restored] makes such coins spendable.
	ErrRestoredCoins = client.ErrRestoredCoins
	// ErrOtherGap means that a [RestoreID] is not the current one.
	ErrOtherGap = ledger.ErrOtherGap
	// ErrNotMoved means that a directory is known not to be the newest copy.
	ErrNotMoved = ledger.ErrNotMoved
)

// RestoreID identifies the latest [Gap] of a wallet, and is 0 before the first. Its text has 16 hexadecimal digits.
type RestoreID = client.RestoreID

// ParseRestoreID returns the [RestoreID] that has text, or 0 if text is empty. The only error is [ErrInvalidRequest].
func ParseRestoreID(text string) (id RestoreID, err error) {
	if err := id.UnmarshalText([]byte(cmp.Or(text, id.String()))); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return id, nil
}

// GapCause is how a wallet learned of its [Gap].
type GapCause string

// The causes of a gap.
const (
	// GapRestore means that the wallet was created from a backup, or replaces a lost or damaged one.
	GapRestore GapCause = "restore"
	// GapOlderCopy means that the wallet's files are known to be an older copy.
	GapOlderCopy GapCause = "older_copy"
	// GapCopy means that the wallet's directory is a copy, which may be the newest one; see [Wallet.ConfirmMove].
	GapCopy GapCause = "copy"
	// GapUnexplainedTransfer means that a quorum shows a transfer of which the wallet, or its host, has no record.
	GapUnexplainedTransfer GapCause = "unexplained_transfer"
	// GapMove is GapCopy after [Wallet.ConfirmMove].
	GapMove GapCause = "move"
)

var gapCauses = map[client.GapCause]GapCause{
	ledger.CauseRestore: GapRestore, ledger.CauseOlderCopy: GapOlderCopy, ledger.CauseCopy: GapCopy,
	ledger.CauseUnexplainedTransfer: GapUnexplainedTransfer, ledger.CauseMove: GapMove,
}

// Gap describes the latest return of a wallet to an earlier state, by which it may have forgotten operations.
// The wallet then searches for its coins, and treats those that it holds or finds as restored.
type Gap struct {
	// RestoreID changes with each gap. A caller stores it with each idempotency key that it creates.
	RestoreID RestoreID `json:"restore_id"`
	// IsOpen means that the operator has not acknowledged the gap; see [Wallet.AcknowledgeGap].
	IsOpen bool `json:"is_open"`
	// Cause is empty before the first gap.
	Cause GapCause `json:"cause,omitempty"`
}

func convertGap(gap client.Gap) Gap { return Gap{gap.RestoreID, gap.IsOpen, gapCauses[gap.Cause]} }

// Gap returns the latest gap, or the zero value. It asks no server.
func (w *Wallet) Gap() Gap { return convertGap(w.client.GetGap()) }

// AcknowledgeGap durably closes the gap id. The operator thereby states that no caller will repeat a send or mint from
// before the gap, so that an unknown idempotency key is a new one. The restored coins stay so. A repeat succeeds.
// The error to expect is [ErrOtherGap].
func (w *Wallet) AcknowledgeGap(id RestoreID) error {
	if w.ID() == "" && id == w.host.database.GetGap().RestoreID {
		return w.host.AcknowledgeGap(id)
	}
	return w.syncAfter(convertError(w.closeGap(id)))
}

// closeGap is [Wallet.AcknowledgeGap] for w alone. It does not wait for the sync of the closed gap.
func (w *Wallet) closeGap(id RestoreID) error {
	releases, err := w.operations.BuildGapReleases(id)
	if err == nil && len(releases) > 0 {
		w.store.Commit(releases, nil)
		err = w.store.Sync()
	}
	if err != nil {
		return err
	}
	return w.client.AcknowledgeGap(id)
}

// ConfirmMove states that the directory was moved on purpose: it is the newest copy, and no other will be used.
// That durably takes back a gap with [GapCopy], except for its RestoreID. Any other gap stays.
// The error to expect is [ErrNotMoved]. For a wallet of a [Host], it returns [ErrInvalidRequest].
func (w *Wallet) ConfirmMove() error { return w.runOnOwnHost("ConfirmMove", w.host.ConfirmMove) }

// ObserveGap implements engine.GapObserver.
func (o walletObserver) ObserveGap() { o.repairs.wallet.host.scheduleGapSpread() }
