package wallet

import (
	"errors"
	"time"

	"example.com/lodestone/internal/client/admission"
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

// admitSend adds a send of coinCount coins to the backlog of the host, until complete is called.
// The client admits the transfers, because they outlast their calls.
func (w *Wallet) admitSend(coinCount int) (complete func(), err error) {
	limiter, cost := &w.host.connection.Limiter, admission.ComputeCost(max(coinCount, 0))
	if err := limiter.Admit(cost, admission.SendLimit); err != nil {
		return nil, delayRefusal(err)
	}
	return func() { limiter.Complete(cost) }, nil
}
