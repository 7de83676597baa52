# With a server down, a short timeout checked only 128 coins

Case: `short-timeout-checks-only-128-coins`. A tester, which is a model, found it.

**Symptom.** `check` and `preview` of 200 coins with a timeout of 500 ms left 72 `no_quorum`, although 24 servers answered at once.

**Cause.** The other batches wait for the first, whose grace period for the silent server outlasted the timeout.

**Fix.** If other batches wait, the fixed part of that grace period is at most half of the timeout. The part that follows the measured latency stays, so this is narrower than
[the cap rejected earlier](short-timeout-discards-check-replies.md), and a server that its peers report as serving still gets the late wait.

**Rejected, by reading.** Starting the other batches at the first one's quorum. Each would wait for the silent server too, so the window would end the check at 3,200 coins.

**Cost.** With more than 128 coins and a timeout under about 1.3 s on a fast link, a server that needs over half of the timeout can count as unreachable for all coins.

**Still open** (`short-timeout-checks-only-128-coins-with-latency`). A second tester showed that the part that follows the latency uses up a timeout of less than 10 to 14 round trips.
Capping it too is the rejected cap, which calls slow, healthy servers unreachable. The answer is `no_quorum`, and a longer timeout works.

**Test.** `TestShortTimeoutChecksEveryBatchWithASilentServer`, and the script.
