package mobile

import (
	"context"
	"errors"
	"io/fs"

	"example.com/lodestone/fleet"
	"example.com/lodestone/wallet"
)

// errorCodes is ordered: the first match applies.
var errorCodes = []struct {
	cause error
	code  string
}{
	{wallet.ErrCorrupt, "data_damaged"},
	{wallet.ErrStorage, "storage_failed"},
	{wallet.ErrClosed, "suspended"},
	{wallet.ErrExists, "wallet_exists"},
	{wallet.ErrNotExist, "no_wallet"},
	{wallet.ErrLocked, "locked"},
	{wallet.ErrPassphraseRequired, "wrong_passphrase"},
	{wallet.ErrWrongPassphrase, "wrong_passphrase"},
	{wallet.ErrInvalidRequest, "invalid_request"},
	{wallet.ErrInvalidEncryptionKey, "invalid_request"},
	{fleet.ErrInvalidAmount, "invalid_request"},
	{wallet.ErrNotFound, "not_found"},
	{wallet.ErrNotOwned, "not_owned"},
	{wallet.ErrMalformed, "malformed_input"},
	{fleet.ErrInvalid, "malformed_input"},
	{wallet.ErrTooLarge, "too_large"},
	{wallet.ErrOtherFleet, "other_fleet"},
	{wallet.ErrOutcomeUnknown, "outcome_unknown"},
	{wallet.ErrKeyReused, "idempotency_key_reused"},
	{wallet.ErrInsufficientCoins, "insufficient_coins"},
	{wallet.ErrNoExactCoins, "no_exact_coins"},
	{wallet.ErrNoChange, "no_change"},
	{wallet.ErrRestoredCoins, "restored_coins"},
	{wallet.ErrOtherGap, "other_gap"},
	{wallet.ErrNotMoved, "not_moved"},
	{wallet.ErrWrongAmount, "wrong_amount"},
	{wallet.ErrPending, "transfer_pending"},
	{wallet.ErrSpent, "spent"},
	{wallet.ErrUnknownCoin, "unknown_coin"},
	{wallet.ErrAlreadyReceived, "already_received"},
	{wallet.ErrNoQuorum, "no_quorum"},
	{wallet.ErrFractured, "fractured"},
	{context.DeadlineExceeded, "timeout"},
	{wallet.ErrBusy, "busy"},
	{wallet.ErrRestoreUnfinished, "restore_unfinished"},
}

// GetErrorCode returns the stable name of an error of this package: one of the HTTP
// API's codes, or "suspended", "no_wallet", "locked", "wrong_passphrase", "not_moved",
// "fractured" or "malformed_input".
func GetErrorCode(cause error) string {
	for _, item := range errorCodes {
		if errors.Is(cause, item.cause) {
			return item.code
		}
	}
	// The files of a new or restored wallet are written before there is a database that could fail.
	if _, isFileError := errors.AsType[*fs.PathError](cause); isFileError {
		return "storage_failed"
	}
	return "internal"
}
