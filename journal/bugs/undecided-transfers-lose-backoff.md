# undecided-transfers-lose-backoff

An independent tester, a model, gave a daemon 1,280 coins that only an absent server could decide. It sent each server ten times as many requests as with 1,024, for as long as that server was absent.

**Cause.** A regression of [the windows for undecided transfers](undecided-payment-exceeds-memory-limit.md). A transfer that dropped its state also lost its backoff, and queued again at once.

**Fix.** It first waits without its state, for 0.4 s at the first drop and 3.2 s from the fourth on. That gives its four passes the usual average interval. A repeated call ends the wait.

**Cost.** Such a transfer finishes up to about 3 s later after the server's return.

**Test.** `TestTransfersBeyondTheUndecidedWindowBackOff`, and the case.
