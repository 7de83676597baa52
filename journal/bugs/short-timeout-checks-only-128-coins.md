# With a server down, a short timeout checks only 128 coins

Cases: `short-timeout-checks-only-128-coins` and `short-timeout-checks-only-128-coins-with-latency`. Testers, which are models, found them.

**Symptom.** `check` and `preview` of 200 coins with a timeout of 500 ms leave 72 `no_quorum`, although 24 servers answer at once. With a round trip of 100 ms, so does 1 s. A longer timeout works.

**Cause.** The other batches wait for the first, whose grace period for the silent server outlasts the timeout.

**Tried and undone.** Commit 705885b limited the fixed part of that grace period to half of the timeout. It passed the first case, but not the second.
With one server paused for 0.8 s, `check --timeout 1s` then called 200 healthy coins fractured, which had exited with 0. Waiting is better than that answer.

**Fix.** A batch leaves the window once it has a quorum and awaits only servers that have answered no batch. Up to 16 stay open, with their grace periods unchanged,
and all end when the first gives up. Starting the others at the first one's quorum alone would have ended the check at 3,200 coins.

**Limit.** A timeout below the grace period, about 1 s, still covers at most 15,488 coins with a server down. The bound is the memory of the open batches' replies.

**Tests.** `TestSilentServerDelaysNoBatchOfACheck`, and both scripts.
