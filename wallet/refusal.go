package wallet

import (
	"errors"
	"time"
)

// refusalDelay precedes ErrBusy, so that callers that retry without a pause leave the processors to the admitted calls.
const refusalDelay = 50 * time.Millisecond

// delayRefusal returns err, after refusalDelay if it is ErrBusy.
func delayRefusal(err error) error {
	if errors.Is(err, ErrBusy) {
		time.Sleep(refusalDelay)
	}
	return err
}
