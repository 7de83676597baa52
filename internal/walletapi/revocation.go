package walletapi

import (
	"context"
	"errors"

	"example.com/lodestone/wallet"
)

// trackCall makes the context of c's request end with errTokenReplaced once its token no longer gives required access.
// It must precede the first check of that token. finish ends the tracking.
func (c *call) trackCall(required access) (finish func()) {
	ctx, cancel := context.WithCancelCause(c.request.Context())
	c.request = c.request.WithContext(ctx)
	c.runningCalls.Store(c, func() {
		// A token whose row cannot be read may be the replaced one.
		err := c.checkAccess(required)
		if err != nil && !errors.Is(err, wallet.ErrAccountClosed) && !errors.Is(err, errTokensSuspended) {
			cancel(errTokenReplaced)
		}
	})
	return func() {
		c.runningCalls.Delete(c)
		cancel(nil)
	}
}

// endRevokedCalls checks the token of each running call again, or only of those for walletID unless that is empty.
func (s *service) endRevokedCalls(walletID string) {
	s.runningCalls.Range(func(key, checkAgain any) bool {
		if walletID == "" || key.(*call).request.PathValue(walletParameter) == walletID {
			checkAgain.(func())()
		}
		return true
	})
}

// checkRevocation returns errTokenReplaced if the token of c was replaced after the call began.
func (c *call) checkRevocation() error {
	if cause := context.Cause(c.request.Context()); errors.Is(cause, errTokenReplaced) {
		return cause
	}
	return nil
}
