package operation

import (
	"errors"
	"fmt"

	"example.com/lodestone/internal/client"
)

// Errors of a Call, besides those of package client and of the Storage. The call has stored nothing.
var (
	// ErrNotFound means that the history has no such operation.
	ErrNotFound = errors.New("not found")
	// ErrKeyReused means that an idempotency key is not free.
	ErrKeyReused = errors.New("idempotency key reused")
	// ErrOutcomeUnknown means that a gap may hide an operation with the request's key.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrNotHeld is client.ErrNotOwned for a coin that is not in the wallet at all.
	ErrNotHeld = fmt.Errorf("%w", client.ErrNotOwned)
	// ErrNoChange means that the wallet cannot pay the change of a receive.
	ErrNoChange = errors.New("no change")
	// ErrAlreadyReceived means that the wallet credited a coin of the payment earlier.
	ErrAlreadyReceived = errors.New("already received")
	// ErrBalanceLimit means that a receive or mint would exceed its [Request.MaxBalance].
	ErrBalanceLimit = errors.New("the balance is at its limit")
	// ErrInconsistent means that the history and the ledger contradict each other.
	ErrInconsistent = errors.New("the history is inconsistent")
)

var errKeyInGap = fmt.Errorf("%w: the wallet has returned to an earlier state, so it may have forgotten that this "+
	"idempotency key has paid; this call changed nothing; if the key is newer than the gap, name the current "+
	"restore ID, and otherwise settle it with the payee before the gap is acknowledged", ErrOutcomeUnknown)

var errKeyInSearch = fmt.Errorf("%w: the wallet is still searching for its coins, so it may have forgotten that this "+
	"idempotency key has paid change or a refund; this call changed nothing; repeat it after the search, or name "+
	"the current restore ID if the key is newer than the gap", ErrOutcomeUnknown)
