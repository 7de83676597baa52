package wallet

import (
	"fmt"
)

// ErrUnknownCursor is the [ErrNotFound] that a [CursorError] wraps.
var ErrUnknownCursor = fmt.Errorf("%w", ErrNotFound)

// CursorError means that the history lacks the operation [HistoryQuery.After], as after a restore. The reader has
// followed another history, and the wallet cannot tell where that one left its own. So the reader resumes at
// ResumeAfter, and skips the IDs that it has. If it has the operation Preceding, it may resume there instead.
type CursorError struct {
	// After is the unknown cursor.
	After OperationID `json:"after"`
	// ResumeAfter is the cursor with which no reader misses an operation: the start of the history.
	ResumeAfter OperationID `json:"resume_after"`
	// Preceding is the newest operation below After, or 0. Every history with it has the same operations before it.
	Preceding OperationID `json:"preceding"`
}

func (e *CursorError) Error() string {
	return fmt.Sprintf("%v: the history has no operation %d, as after a restore; resume after %d and skip the IDs "+
		"that you have, or, if you have operation %d, resume after that",
		ErrNotFound, e.After, e.ResumeAfter, e.Preceding)
}

func (*CursorError) Unwrap() error { return ErrUnknownCursor }

// checkCursor returns a [CursorError] unless after is 0 or in the history.
func (w *Wallet) checkCursor(after OperationID) error {
	if after == 0 {
		return nil
	}
	if last, err := w.store.FindSummary(uint64(after)); last != nil || err != nil {
		return err
	}
	for preceding, err := range w.store.ListSummaries(uint64(after), false) {
		if err != nil {
			return err
		}
		return &CursorError{After: after, Preceding: OperationID(preceding.ID)}
	}
	return &CursorError{After: after}
}
