# A concurrent repeat of a send denied its payment

Case: `concurrent-send-repeat-denies-payment`. A tester, which is a model, found it.

**Symptom.** While the disk stalled in a keyed `send`, its repeat got `no_quorum`, for which the API promises that a `send` made no payment. The first call had made one.

**Cause.** [The bound on the wait for a key](concurrent-repeats-exceed-default-timeout.md) ended in `ErrNoQuorum`, whatever the key's holder did.

**Fix.** That wait ends in an error that wraps `context.DeadlineExceeded` and `ErrBusy`: `timeout` over HTTP, and `busy` in `mobile`, which has no code for a timeout.
Its message says that the other call may have stored its change. The `busy` refusals that precede the lookup of the key no longer say "nothing was changed".

**Cost.** In an outage, a repeat that never gets the key has `timeout` and no `result`. A call without a key keeps `ErrNoQuorum`, with the new message.

**Test.** `TestDefaultTimeoutEndsTheWaitForAnotherCall`, which required the wrong error before, and the script.
