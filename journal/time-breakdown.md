# Where the time of the full storm goes

## The question

Which machines and which waits make up the heal time of `storm-full`, and why are the last coins last? On one machine, the servers and
wallets share cores and a loopback network, and the table of 60 million coins does not fit 25 times. The smallest fleet that answers
it is the job's own: 25 four-core servers and 28 four-core wallet machines, with an MTU of 1,500.

The repair pipeline, the catch-up and the peer links have been rebuilt since commit fb49450, whose heal the restored server's cores limited.
Does the heal now meet its target of 6 s, and which resource limits it?

Open, for the same fleet: is today's code slower than 4fc1787 on the same VMs, once the heal is timed by the restored server's installs?
Which packets and system calls make up that server's quiet load?

## Answer

**The target of 6 s is missed, and the restored server's cores are still the limit.** The benchmark reported 28.1, 39.8 and 25.3 s, against a limit of 7.1 s.
By that server's own counter, it had installed 99% of the fixes after 14.9, 30.2 and 21.5 s. In run 1, [the benchmark saw that 10 s late](#the-benchmarks-own-delay).

Commit 11f3a9d ran three restores on one fleet of AMD EPYC VMs ([commands](../docs/benchmark.md#where-the-time-goes)). Run 3 started new processes, and had
[one changed line](#the-benchmarks-own-delay) in the benchmark. Each run healed 2.4 million coins with 1.4 to 1.5 million fixes, passed every check and the final audit, and failed no payment.
Cells list runs 1, 2 and 3. Times count from the start of the restored server, the **target**. The other 24 are **relays**.

A user-space tunnel carries every packet on the VM's own cores, and processors differ by up to a factor of 2. The sampler also read the servers' counters of requests and events.
Its cost and the profiler's are included, and were not measured.

| CPU time that the hosts withheld during the heal, % | Median | Highest |
|---|---|---|
| The target | 17, 28, 9 | |
| Relays | 13, 9, 14 | 59, 60, 43 |
| Wallet machines | 9, 8, 12 | 50, 38, 61 |

[Commit fb49450](#before-the-rebuild) took 17.9 to 21.0 s on other VMs, with a similar share withheld. The two did not run on the same VMs.
**These runs show no gain from the rebuild, and do not exclude a regression:** each reported time is longer, and the tail grew from at most 1.5 s to between 3.3 and 9.6 s.

## The table

| | 50% of machines, s | 90%, s | Last, s |
|---|---|---|---|
| **Whole job** (limit 7.1 s) | | | **28.1, 39.8, 25.3** |
| The target has loaded its table | | | 2.7, 4.2, 2.4 |
| The target serves | | | 3.9, 5.7, 3.3 |
| A relay has sent 99% of its notices | 11.6, 28.4, 19.0 | 12.6, 30.2, 19.7 | 21.6, 39.7, 20.5 |
| The target has installed half of the fixes, by its counter | | | 9.9, 22.4, 13.5 |
| It has installed 99% | | | 14.9, 30.2, 21.5 |
| A wallet machine is seen to have healed half of its coins | 14.9, 23.0, 13.7 | 15.1, 23.6, 14.1 | 15.3, 24.0, 14.5 |
| 99% | 24.6, 30.2, 21.4 | 24.9, 30.3, 21.5 | 24.9, 30.3, 23.4 |
| All | 24.7, 39.6, 21.5 | 27.7, 39.7, 21.6 | 28.1, 39.8, 25.3 |
| The wallets have all confirmations | | | 43.4, 63.9, 46.1 |

The counter is `fixes_total{result="pass"}`, which also counts repeated fixes. Its total was 2, 7 and 3% above the fractured coins.

| Single requests | Typical (p50), ms | Slowest 1% (p99), ms |
|---|---|---|
| Payment before the fault | 10, 10, 12 | 78, 60, 170 |
| Payment during the heal | 13, 12, 16 | 110, 83, 293 |
| Request for tickets, where none were pushed | 69, 70, 93 | 1,432, 28,461, 2,088 |
| Fix, until its result, which may wait for the next poll | 8,141, 19,046, 10,476 | 29,121, 31,881, 24,813 |

The worst 10 s after the fault had a payment p99 of 134, 174 and 346 ms. That is 1.7, **2.9** and **2.03** times the quiet one, and the target is 2.
While it healed, the target answered 98, 84 and 94% of payments in time, and misses its target of 99%.

Shares of core time in percent, from `/proc` every 250 ms. The bulk ends when the target has installed 99%.

| Phase | Machines | Computing | Sending: system calls | Sending: other programs | Disk wait | Withheld | Idle |
|---|---|---|---|---|---|---|---|
| Quiet | Relays | 8, 8, 8 | 10, 10, 11 | 23, 22, 24 | 3, 3, 3 | 19, 22, 15 | 37, 36, 40 |
| Quiet | Wallets | 7, 8, 7 | 7, 7, 7 | 12, 13, 12 | 2, 2, 2 | 16, 15, 17 | 56, 56, 55 |
| Start-up | Target | 25, 22, 26 | 16, 15, 15 | 29, 21, 32 | 5, 4, 5 | 10, 26, 7 | **15, 12, 15** |
| Start-up | Relays | 15, 13, 17 | 13, 11, 12 | 27, 26, 28 | 2, 2, 2 | 17, 17, 13 | 27, 31, 29 |
| Start-up | Wallets | 19, 16, 20 | 10, 8, 11 | 20, 20, 20 | 1, 2, 1 | 14, 14, 17 | 36, 40, 32 |
| Bulk | Target | 38, 28, 35 | 10, 10, 10 | 29, 22, 29 | 1, 1, 1 | 8, 26, 8 | **14, 14, 18** |
| Bulk | Relays | 12, 11, 11 | 12, 11, 11 | 27, 28, 25 | 2, 2, 2 | 16, 14, 18 | 32, 35, 33 |
| Bulk | Wallets | 17, 16, 17 | 10, 9, 10 | 20, 21, 19 | 1, 1, 2 | 14, 11, 18 | 39, 41, 36 |

Computing is the benchmark's user time. Its system calls also include file reads and syncs. Other programs are the rest of the busy time: the tunnel,
the VM's agent, kernel threads and the sampler. The target's disk was busy for half of the start-up, and 10 to 19% of the bulk.

| What was waited for | Measured |
|---|---|
| Wallets waited for a notice | About a million at once. From the moment the target served, that number hardly fell for 2, 12 and 4 s. |
| Relays waited for the target | They held fixes of about 850,000 coins when it began to serve. It had installed only 37,000, 50,000 and 16,000 by then. |
| The target waited for a core | It had about 100,000 coins queued, and installed 226,000, 143,000 and 132,000 a second. |
| In run 2, the target also pulled few fixes | From 6 to 18 s, 38% of its time was withheld. It had 8,000 coins queued, installed 57,000 a second, and served 12,000 polls a second, against 4,000 in run 1. Its allowance had probably shrunk, which was not sampled. |

| Why the last were last | Cause |
|---|---|
| Run 1 | Not traced: 6 coins healed 3 s after the rest. Just before, about 1,400 notices lapsed at a relay with 58% withheld. |
| Run 2 | A slower machine with more work: a relay with 61% withheld had 106,000 waiting wallets, twice the median, and sent notices until 39.7 s. About 1,100 coins healed after 33 s. They were not traced to it. |
| Run 3 | A slower machine: one wallet machine had 59% withheld, lagged by up to 4.2 s, and ended 3.7 s late. |

No fault other than the restore occurred. The heal time leaves out 11,241, 26,550 and 4,285 other fractures, which healed in at most 24, 35 and 20 s.
Commit fb49450 had at most 79. The benchmark now [counts dropped votes](overload-ends-by-itself.md) among them, and the increase was not traced.

## The benchmark's own delay

In run 1 the target had no queue from 15 s on. The benchmark went on seeing 80,000 coins heal each second, and then 393,000 in the second after 24 s.

A relay defers a fix's result until the wallet's next poll, so the benchmark reads the coins from the target. `InspectFractures` skips those reads while the wallets see more than
40,000 coins fixed a second. At full size the polls alone deliver twice that, and at a tenth of the size they do not. That rule is the probable cause.

Run 3 removed the rule. The benchmark then saw 99% within 0.1 s of the target's counter, but so it did in run 2, which had the rule.
The reads also load the target: it spent 13 µs of user time for each fix, against 9 in run 1, with the same share withheld. Sending replies had 19% of its profile, against 8%.
So the change was not kept. A measure that neither lags nor loads the target would take the install times from the target itself, and leave their verification to the audit.

## The limit

| Resource | Count | Least time, s |
|---|---|---|
| The target's disk | 2.5 GB at 1.8 GB/s, which four direct reads of new files reached after the runs | 1.4 |
| **The target's cores** | In run 1, 3.5 core-seconds to load and compare, by its profile, and 12.7 of user time above the quiet load for the fixes. Payments and polls take 1.7 of the 4 cores. | **7.1** |
| The same, as measured: all work above the quiet load, on the cores that were not withheld | 19, 22, 25 core-seconds on 1.9, 1.3, 1.9 cores | 9.8, 16.5, 13.0 |
| The wallet machines, likewise | 335, 597, 469 on about 64 | 5.1, 9.1, 7.6 |
| The relays, likewise | 153, 291, 132 on about 41 | 3.8, 6.7, 3.4 |

The limit takes today's computation, 9 µs a fix, and assumes that the load overlaps the installs, that the storm's packets are free, and that no time is withheld.
**It is above the target of 6 s,** so no scheduling meets that target on these VMs. The measured rows subtract a quiet load that varies with the withheld time, so they are rough.

## What follows

1. **Take other work off the target.** Its quiet load is still 1.7 of its 4 cores, and four fifths of that is system calls and other programs.
2. **Cut the cost of a fix there.** Even the limit reaches 6 s only at 7 µs. [Tuning cannot gain much](fix-cpu-time.md), so that takes a new construction, or more coins in a fix.
3. **Move a slow relay's wallets to their backups.** In runs 1 and 2, one relay sent its notices 9 s after nine in ten had finished.
4. **Trace the target's slow 12 s in run 2,** with its allowance among the metrics.
5. **Correct the measurement, and then run both commits on the same VMs.** Until then a full-size `heal_seconds` is an upper bound.

[Fixes during the catch-up](early-fixes.md) installed at most 2% of the coins before the target served, since it was only 12 to 15% idle then.
The report's flag again names the wallet processes as the limit. It follows the worst single machine, and the median one was a third idle or more.

## Before the rebuild

Commit fb49450 healed in 19.0, 21.0 and 17.9 s, and 99% in 18.6, 20.4 and 16.4 s ([reports](../benchmarks/reports)). Its worst payment p99 was 111, 275 and 263 ms, against a quiet 47, 94 and 89.
The target served after 3.4, 6.4 and 4.5 s, when the relays held about 850,000 coins. In the bulk it was 9 to 11% idle, with 21 to 25% withheld.
A fix took 8 µs there, which gave a limit of 6.4 s, and the storm took 19, 28 and 25 core-seconds in all.

That table led to the rebuild: fewer idle packets, a cheaper fix, installs during the load, and two datagrams for a repair.
The datagrams of a whole run fell from between 67 and 69 million to between 56 and 61. The target's quiet load and its time for a fix did not fall.

## With real hosts

`hosted-full` ran twice on [25 four-core servers and two eight-core hosts](hosts-on-machines.md), with eight more machines for the load. Each run healed 2.27 million coins, and failed no payment.
Run 1 is 4066aed, and passed every check. Run 2 skipped the final audit, and had bf091b8, which is reverted, and huge pages on one host. Cells list runs 1 and 2.

**The hosts set the pace in run 1, and the target in run 2.** The heal took 17.2 and 16.0 s, against a target of 8 s and a limit of about 7.

| | 50% of shards, s | 90%, s | Last, s |
|---|---|---|---|
| **Whole job** | | | **17.2, 16.0** |
| The target serves | | | 3.1, 4.4 |
| Half of a shard's coins are healed | 8.7, 7.7 | 12.2, 13.2 | 12.2, 13.2 |
| 99% are | 16.9, 15.7 | 17.0, 15.9 | 17.0, 15.9 |
| All are | 17.1, 16.0 | 17.2, 16.0 | 17.2, 16.0 |

A shard's accounts are on both hosts, and the benchmark sees neither host's tickets or fixes. The tail was at most 0.2 s, so no machine was late by itself.

| Single requests | p50, ms | p99, ms |
|---|---|---|
| Payment before the fault | 47, 32 | 229, 165 |
| Payment during the heal | 55, 51 | 215, 216 |

The worst 10 s after the fault had a p99 of 226 and 357 ms. The target answered 97 and 84% of payments in time while it healed.

| Phase | Machines | Computing | System calls | Other programs | Disk wait | Withheld | Idle |
|---|---|---|---|---|---|---|---|
| Quiet | Host 0 | 24, 25 | 7, 7 | 14, 14 | 2, 2 | 11, 6 | 43, 46 |
| Start-up | Target | 27, 28 | 16, 15 | 16, 17 | 9, 6 | 21, 23 | 12, 12 |
| Start-up | Host 0 | 45, 49 | 10, 9 | 12, 12 | 1, 1 | 11, 6 | 22, 22 |
| Bulk | Target | 26, 33 | 9, 9 | 16, 16 | 1, 1 | 21, 24 | 27, 17 |
| Bulk | Relays | 6, 6 | 6, 6 | 10, 10 | 2, 2 | 25, 18 | 51, 58 |
| Bulk | Host 0 | 41, 44 | 8, 8 | 12, 12 | 2, 1 | 10, 12 | 27, 24 |
| Bulk | Host 1 | 38, 38 | 8, 9 | 9, 13 | 1, 2 | 23, 12 | 21, 27 |

| What was waited for | Measured |
|---|---|
| Run 1: the target waited for the hosts | From its third second of serving it mostly had under 15,000 coins queued. Host 0 derived trees on 1.2 cores, of the four that it may use, probably because its window yields to delayed payments. |
| Run 2: the relays waited for the target | It had about 130,000 coins queued throughout, and they held 260,000 to 790,000. It healed 110,000 to 290,000 a second. |

| Resource | Count | Least time, s |
|---|---|---|
| The target's disk | 2.5 GB at up to 1 GB/s | 2.5 |
| **The target's cores** | 21 core-seconds above the quiet load, which takes 0.9 of the 4 cores | **6.8** |
| The same, on the cores that were not withheld | 2.3 and 2.0 spare cores | 9.2, 10.4 |
| A host, likewise | 20 to 25 core-seconds on 3.0 to 3.6 spare cores. About 17 derive the trees, at 15 µs a coin. | 6.6 to 7.0 |
| The relays, likewise | 59 and 62 core-seconds on 53 and 60 | 1.1, 1.0 |

The target's count includes the benchmark's own reads of the fractured coins; reads of the table had 16% of its profile. With a fifth of its time withheld, 8 s was out of reach on these VMs.
Both the hosts and the target must get less to do, since either alone needs nearly the whole 8 s. For a host that means not deriving 101 hashes for each coin.
