package cli

import (
	"context"
	"errors"
)

// ExitCode is the exit status of the process. docs/cli.md lists the values.
type ExitCode int

// The exit codes.
const (
	ExitOK ExitCode = 0
	// ExitFailure is any error without a code of its own.
	ExitFailure ExitCode = 1
	// ExitUsage is an invalid command line, or a confirmation that was not given.
	ExitUsage ExitCode = 2
	// ExitNoQuorum means that too few servers answered; run the command again later.
	ExitNoQuorum ExitCode = 3
	// ExitSpent means that a coin belongs to someone else; a retry does not help.
	ExitSpent ExitCode = 4
	// ExitDegraded means that a quorum is intact, but not every server is healthy.
	ExitDegraded ExitCode = 5
	// ExitPending means that a coin has an unfinished transfer.
	ExitPending ExitCode = 6
	// ExitInvalidInput is a malformed, altered or other-fleet input file.
	ExitInvalidInput ExitCode = 7
	// ExitLocked means that another process has the directory open.
	ExitLocked ExitCode = 8
	// ExitPassphrase is a missing or wrong passphrase.
	ExitPassphrase ExitCode = 9
	// ExitInsufficientCoins means that the wallet does not own the requested coins.
	ExitInsufficientCoins ExitCode = 10
	// ExitAlreadyReceived means that a payment was credited earlier.
	ExitAlreadyReceived ExitCode = 11
	// ExitWrongAmount means that a payment does not have the required amount.
	ExitWrongAmount ExitCode = 12
	// ExitRestoreUnfinished means that the result may lack coins, because a restore was interrupted.
	ExitRestoreUnfinished ExitCode = 13
	// ExitRestoredCoins means that the request needs coins that a forgotten payment may contain.
	ExitRestoredCoins ExitCode = 14
	// ExitOutcomeUnknown means that the wallet may have forgotten a send or mint with the idempotency key.
	ExitOutcomeUnknown ExitCode = 15
	// ExitUnknownCursor means that the history lacks the operation after which it should be read.
	ExitUnknownCursor ExitCode = 16
	// ExitNoExactCoins means that the wallet's coins do not make the amount of a send, or the change of a receive.
	ExitNoExactCoins ExitCode = 17
	// ExitInterrupted means that SIGINT or SIGTERM ended the command.
	ExitInterrupted ExitCode = 130
)

type exitError struct {
	error
	code ExitCode
}

func (e exitError) Unwrap() error { return e.error }

// WithExitCode returns err marked so that the process exits with code. It returns nil if err is nil.
func WithExitCode(code ExitCode, err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, code}
}

// GetExitCode returns the outermost code that WithExitCode gave to the non-nil err.
func GetExitCode(err error) ExitCode {
	if marked, ok := errors.AsType[exitError](err); ok {
		return marked.code
	}
	if errors.Is(err, context.Canceled) {
		return ExitInterrupted
	}
	return ExitFailure
}
