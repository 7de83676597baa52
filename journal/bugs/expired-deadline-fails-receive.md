# expired-deadline-fails-receive

An independent tester, a model, found that `Receive` returns an error if its deadline has already passed, although a deadline is documented as no error.

**Cause.** The key locks and `awaitResult` treated a passed deadline as a cancellation.

**Fix.** A free lock is taken, and the call is started, unless the context is cancelled. The transfer is then stored and reported as pending.

**Cost.** None. A call whose deadline ends while it waits for another call of the same request still returns the context's error, and has changed nothing.

**Test.** `TestExpiredDeadlineStoresThePendingTransfer`.
