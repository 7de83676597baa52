# Start-up across continents and from a slow volume

## Round trips

The restored server is in Asia. Its 13th nearest peer is 200 ms away, and its farthest 320 ms.

| Step | Waits for | Before | Now | Needed? |
|---|---|---|---|---|
| TCP and TLS | 13 peers | 2 | 2 | They could overlap the log's read. Not built: the benchmark delays no handshake, so it could not show the gain. |
| Set read | 13 peers | 1 | 1 | Yes. The new ID signs its predecessors. |
| Vouching | Every reachable peer | 1 | 1 | Yes, for a quorum. Not waiting for the others would save 120 ms, but lose their reports if they lack the epoch. |
| Comparison | Every reachable peer | 1 for each window of 32 ranges or more | 1 for [16 MB](catch-up-window.md), then 32 MB | Yes. |
| A block that changed between the reports | The mismatched peers | 2 for most ranges | Rarely 1 | No. |

**Blocks that changed.** A range changes about 4 times a second, and the peers report up to 155 ms apart, so most ranges had a digest that the source's list did not explain.
A second list had the same race, and a third round asked each peer. Now each segment remembers its last 32 transfers, and a digest comes with those of the last second.
The target verifies that list against that digest, as it always did with a detailed report. The other peers know the digest's key, so a list explains only reports that repeat it.

Three of 92 ranges still needed a second round: a distant source had the record before the ballot had reached a peer in Asia. A first attempt therefore takes its source from the nearest peers.

| Five continents, one run each | Catch-up, s |
|---|---|
| Before: 600,000 coins, two cores | 1.51 |
| Recent transfers and the new window: 6 million coins, 14 cores, in a storm | 1.34 |
| The same with a twentieth of the wallets | 1.03 |

One round of vouching and one of comparison take 0.66 s. In the full storm on 14 overloaded cores, the server still served only 1.7 to 2.1 s after its start, in three runs.

**Slow disks.** Each reply waits for its peer's sync. A catch-up skips peers that announce slow syncs while 16 others serve, as it skipped them for most ranges of a large table by their backlog.
Beside 8 disks of 700 ms, a test's recovery then ends within one such sync, and otherwise takes two or more. The cost: such a peer's lone newer record, beyond the rollback bound, is left to anti-entropy's alert.

**A false source** used to cost each of its ranges a timeout, and the retry could draw it again. Smaller ranges made that frequent: a trace's recovery took 6 s.
A source whose full list lacks its own digest is now replaced at once, and a retry takes another source.

## The log comes first

A new incarnation needs the log, and wallets hear of nothing before it. Seven workers read segments ahead while one read the log, which thus had an eighth of the volume or less.
At 50 MiB/s, the median wallet of `cold-volume-tenth` knew after 3.96 s of a load of 4.76 s. The workers now only take the table's page faults until the log is read.

## CPU time of the load

`BenchmarkStartUp` with 30 million coins and a cold page cache, on two cores:

| Work of the target | Core-seconds |
|---|---|
| First touch of the table's memory | 2.07 |
| Comparison, of which GMAC has 0.20 | 0.59 |
| Reading the files | 0.14 |
| Copying, in the load and the comparison | 0.12 |
| Checksums | 0.09 |
| Counting coins | 0.06 |

**Reading segments into place was not built.** The guess was that copies take a fifth of the time. They take under 4%, and a direct read faults in the same pages.
The faults are those of a virtual machine whose host has taken back its free memory: 0.6 GB/s, where memory that was just used takes [40 GB/s on four threads](coin-store.md#time-to-open).
Only a smaller table would shorten them. A log of 384 MiB adds 0.46 s to parse and 0.73 s to apply, mostly cache misses.

## A wiped server

`wipe-tenth` took 44 s on 14 cores, of which the start-up had 1.6. The target then used half a core, 20 core-seconds in all, and answered 99% of the payments.
The simulated wallets used 159 core-seconds and were the limit. Each made four fixes of 7.5 coins, with 13 tickets each. The install path and the checkpoint were left as they are.
