# With a server down, a short timeout checks only 128 coins

Cases: `short-timeout-checks-only-128-coins` and `short-timeout-checks-only-128-coins-with-latency`. Testers, which are models, found them. **Open.**

**Symptom.** `check` and `preview` of 200 coins with a timeout of 500 ms leave 72 `no_quorum`, although 24 servers answer at once. With a round trip of 100 ms, so does 1 s. A longer timeout works.

**Cause.** The other batches wait for the first, whose grace period for the silent server outlasts the timeout.

**Tried and undone.** Commit 705885b limited the fixed part of that grace period to half of the timeout. It passed the first case, but not the second.
With one server paused for 0.8 s, `check --timeout 1s` then called 200 healthy coins fractured, which had exited with 0. Waiting is better than that answer.

**Rejected, by reading.** Starting the other batches at the first one's quorum. Each would wait for the silent server too, so the window would end the check at 3,200 coins.

**Tests.** Both scripts are expected failures. They depend on measured times, so CI leaves them out.
