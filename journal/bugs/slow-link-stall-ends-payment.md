# A stall of a slow link ended a large payment's wait

[A test of the slow link](../real-process-tests.md#a-second-pass-on-a-slow-link) rarely left a payment pending. It repeats with 1,000 coins at 1 Mbit/s, if the router forwards nothing from second 7 to second 12:
`Receive` returned after 11 s with all coins pending.

**Cause.** The default timeout was extended only if a slow transfer had advanced in the 3 s before it ended. TCP's backoff, or the replacement of a connection, takes longer.

**Fix.** An operation looks for slow transfers every 2 s, and lasts 10 s beyond the last one. The same run then saved all coins in 33 s. Each version ran once.

**Cost.** After a slow link has failed, a call without a deadline waits up to 13 s after its last progress, instead of 8. The limit of 25 times the timeout stays, and so does every explicit deadline.

**Test.** `TestTimeoutOutlastsAStallOfASlowLink`, in virtual time.
