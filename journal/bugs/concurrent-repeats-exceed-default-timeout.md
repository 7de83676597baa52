# Concurrent repeats added up their default timeouts

Case: `concurrent-repeats-exceed-default-timeout`. A tester, which is a model, found it.

**Symptom.** In an outage, concurrent receives with one key and no timeout answered after 10, 20 and 30 s.

**Cause.** The wait for the key's lock had no deadline, and the default timeout started only after it. The lock of a request without a key was the same.

**Fix.** `runChange` bounds both waits by the default timeout, and subtracts the time waited from the timeouts that follow. The bound alone would allow twice the timeout.
The subtraction alone would let later calls overtake a waiting one indefinitely. A deadline for the whole call would end the extension on a slow link.

**Cost.** A repeat that never gets the lock [fails with a timeout](concurrent-send-repeat-denies-payment.md), where it used to return the result late. One that waited has less time, so it can return `pending`.

**Tests.** `TestDefaultTimeoutEndsTheWaitForAnotherCall` shows the bound, and the script the total.

## `ResumeRestore` and `ReleaseIdempotencyKey`

With 12 servers, three concurrent calls of `ResumeRestore` without a deadline failed after 19, 33 and 45 s, since each made its own attempt.
Such a call now returns the `ErrNoQuorum` of an attempt that began while it waited, so simultaneous calls make at most two. `TestConcurrentRestoresInAnOutageShareAnAttempt` shows it.
It costs a call the attempt that might have met the returning servers. A bound on the wait was rejected: it would fail a call behind a long search that makes progress.

`ReleaseIdempotencyKey` is unchanged. The default timeout is for methods that ask the servers, and it asks none. It waits for the calls with its key, which have their own timeouts, and its comment now says so.
