package wallet

import (
	"errors"
	"fmt"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
)

// Errors of the wallet directory.
var (
	// ErrExists means that the directory already holds a wallet.
	ErrExists = walletstore.ErrExists
	// ErrNotExist means that the directory holds no wallet.
	ErrNotExist = walletstore.ErrNotExist
	// ErrLocked means that another Wallet kept the directory open for 2 s.
	ErrLocked = vfs.ErrLocked
	// ErrPassphraseRequired means that the wallet or backup is encrypted and the passphrase is empty.
	ErrPassphraseRequired = walletstore.ErrPassphraseRequired
	// ErrWrongPassphrase means that the passphrase does not decrypt the wallet or backup.
	ErrWrongPassphrase = walletstore.ErrWrongPassphrase
	// ErrInvalidEncryptionKey means that an [Options.EncryptionKey] is not 32 random bytes.
	ErrInvalidEncryptionKey = walletstore.ErrInvalidEncryptionKey
	// ErrCorrupt means that the wallet's database is truncated, damaged or missing. Use [Restore] with a new directory;
	// a backup from [OpenDamaged] keeps the readable history. A read that fails is another error.
	ErrCorrupt = walletstore.ErrCorrupt
	// ErrStorage means that a write or sync failed, so the outcome of the call is
	// unknown. Every later change fails; close the wallet and open it again.
	ErrStorage = walletstore.ErrStorage
	// ErrClosed means that Close was called.
	ErrClosed = walletstore.ErrClosed
)

// Errors of a request. The call changed nothing.
var (
	// ErrInvalidRequest reports an argument that is out of range or inconsistent.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrMalformed reports a payment, backup or watch-only export that is truncated, altered or of another kind.
	ErrMalformed = armor.ErrMalformed
	// ErrTooLarge reports more than MaxPaymentCoins coins or MaxTextSize bytes.
	ErrTooLarge = armor.ErrTooLarge
	// ErrOtherFleet reports input that belongs to another fleet.
	ErrOtherFleet = errors.New("other fleet")
	// ErrInsufficientCoins means that the wallet owns less than requested.
	ErrInsufficientCoins = client.ErrInsufficientCoins
	// ErrNoExactCoins means that the wallet owns enough, but no set of its coins is worth an amount that the
	// send accepts. The error is an [InexactError].
	ErrNoExactCoins = client.ErrNoExactCoins
	// ErrNoChange means that the wallet cannot pay the change of a receive, and so has taken no coin.
	ErrNoChange = operation.ErrNoChange
	// ErrNotOwned means that a named coin is not in the state that the call requires.
	ErrNotOwned = client.ErrNotOwned
	// ErrNotFound means that the history has no such operation or payment.
	ErrNotFound = operation.ErrNotFound
	// ErrBusy means that the wallet, or its [Host], has too many unfinished payments. The
	// request has changed nothing, now or earlier: a repeat of a stored one never gets it. Repeat the call later.
	ErrBusy = client.ErrBusy
	// ErrKeyReused means that the idempotency key belongs to a different request, or to a
	// send or mint that was lost when wallet.db was replaced by an older copy. Such a key cannot be released.
	ErrKeyReused = operation.ErrKeyReused
	// ErrOutcomeUnknown means that the wallet has an open [Gap] and lacks the key of a send or mint, so a forgotten
	// request with that key may have paid. Do not pay under another key without asking the payee. The wallet accepts
	// the key if the request names the current restore ID, or after [Wallet.AcknowledgeGap].
	// The same holds for a receive that may pay change or a refund.
	// From the Err of a receive's result, it means [OutcomeUncertain], [TransferResult.IsWithheld] or
	// [TransferResult.IsRepaymentUncertain]. From a closed account, it means that the send with that key is stored.
	ErrOutcomeUnknown = operation.ErrOutcomeUnknown
)

// Errors that describe coins. The Err method of a result returns them.
var (
	// ErrNoQuorum means that too few servers gave one answer in time: fewer than 13, or up to 19 in a restore. The message says why. Nothing is lost; retry later.
	// From [TransferResult.Err] it means that the transfer is stored. As the error of a send or transfer call, it means that this call stored none.
	ErrNoQuorum = client.ErrNoQuorum
	// ErrSpent means that a quorum shows another owner. A retry does not help.
	ErrSpent = errors.New("spent")
	// ErrUnknownCoin means that a quorum does not hold the coin's record. A retry does not help.
	ErrUnknownCoin = errors.New("unknown to the fleet")
	// ErrPending means that a coin has an unfinished transfer.
	ErrPending = errors.New("transfer pending")
	// ErrFractured means that a coin is spendable but does not pass on every server.
	ErrFractured = errors.New("fractured")
	// ErrAlreadyReceived means that the wallet credited a coin of the payment earlier.
	ErrAlreadyReceived = operation.ErrAlreadyReceived
)

func checkFleetID(name string, actual, expected fleet.ID) error {
	if actual != expected {
		return fmt.Errorf("%w: %s belongs to fleet %x, expected fleet %x", ErrOtherFleet, name, actual, expected)
	}
	return nil
}

// convertError replaces the errors of package client that have another public value.
func convertError(err error) error {
	switch {
	case errors.Is(err, client.ErrClosed):
		return ErrClosed
	case errors.Is(err, operation.ErrInconsistent):
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	case errors.Is(err, client.ErrUndecided):
		return fmt.Errorf("%w: %w; try again later", ErrNoQuorum, err)
	case errors.Is(err, client.ErrInvalidOffer): // ParsePayment has excluded every other cause.
		return fmt.Errorf("%w: %w", ErrPending, err)
	}
	return err
}
