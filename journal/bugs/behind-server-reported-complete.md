# `fleet status` called its totals complete while a server was behind

Case: `behind-server-reported-complete`. Found by a tester, a model, at 23ae138.

**Symptom.** 15 s after a server's return, `fleet status` exited 0 with 61,440 fractured coins of 100,000.

**Cause.** A server counted as behind only in its first 15 s, because under load every server lacks some transfer of another.

**Fix.** A server is also behind if it still lacks what the others had a second earlier. The sampler keeps its recent summaries; without one, it waits a second and asks again.

**Limit.** The comparison is of sums, so under load a deficit below one or two seconds of traffic stays hidden.

**Cost.** `fleet status` and a scrape of `/metrics/fleet` take a second longer under load.

**Tests.** `TestServerIsBehindHoweverLongAgoItReturned` and `TestTransfersInProgressAndNewConnectionsAreNoProblem`.
`TestTotalsThroughFaults` gave coins to two servers only, which now makes the other 23 behind, so it gives all of them the records.
