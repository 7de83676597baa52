# Concurrent repeats added up their default timeouts

Case: `concurrent-repeats-exceed-default-timeout`. A tester, which is a model, found it.

**Symptom.** In an outage, concurrent receives with one key and no timeout answered after 10, 20 and 30 s.

**Cause.** The wait for the key's lock had no deadline, and the default timeout started only after it. The lock of a request without a key was the same.

**Fix.** `runChange` bounds both waits by the default timeout, and subtracts the time waited from the timeouts that follow. The bound alone would allow twice the timeout.
The subtraction alone would let later calls overtake a waiting one indefinitely. A deadline for the whole call would end the extension on a slow link.

**Cost.** A repeat that never gets the lock [fails with a timeout](concurrent-send-repeat-denies-payment.md), where it used to return the result late. One that waited has less time, so it can return `pending`.
`ResumeRestore` and `ReleaseIdempotencyKey` still wait for their locks until their contexts end.

**Tests.** `TestDefaultTimeoutEndsTheWaitForAnotherCall` shows the bound, and the script the total.
