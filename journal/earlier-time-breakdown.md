# Where the time of the full storm went, up to commit a16d3bb

[A later entry](time-breakdown.md) has the current table.

## The question

Which machines and which waits make up the heal time of `storm-full`, and why are the last coins last? On one machine, the servers and
wallets share cores and a loopback network, and the table of 60 million coins does not fit 25 times. The smallest fleet that answers
it is the job's own: 25 four-core servers and 28 four-core wallet machines, with an MTU of 1,500.

Does the heal meet its target of 6 s, and which resource limits it? Is today's code slower than 4fc1787 on the same VMs, as [earlier runs](#earlier-runs) suggested?

## Answer

**The target of 6 s is missed, and the restored server's cores are the limit.** Commit a16d3bb healed in 27.7, 14.9 and 12.5 s. Its work on that server needs 8.1 s on four such cores, if none is idle.
A full wipe on the same fleet [did not finish](#other-workloads).
On a quieter fleet, [4fc1787 took 12.9 and 14.9 s](#against-4fc1787), and the commits that led to a16d3bb took 10.3 to 21.4 s. That shows no regression of the heal time, and at most a small gain.
**The restored server's share of payments has regressed:** 4fc1787 answered over 99% in time while it healed, and no later run did.

The three runs were on one fleet of AMD EPYC VMs, with 70 s of load each ([commands](../docs/benchmark.md#where-the-time-goes), [reports](../benchmarks/reports/earlier)).
Each healed 2.4 million coins with 1.4 million fixes, passed every check and the final audit, and failed no payment. No install was refuted.
Cells list runs 1, 2 and 3. Times count from the start of the restored server, the **target**. The other 24 are **relays**.

A user-space tunnel carries every packet on the VM's own cores, and processors differ by up to a factor of 2. The sampler's cost is included.

| CPU time that the hosts withheld during the heal, % | Median | Highest |
|---|---|---|
| The target | **39**, 6, 5 | |
| Relays | 20, 17, 16 | 59, 62, 56 |
| Wallet machines | 20, 10, 8 | 55, 65, 47 |

## The table

| | 50% of machines, s | 90%, s | Last, s |
|---|---|---|---|
| **Whole job** (limit 8.1 s) | | | **27.7, 14.9, 12.5** |
| The target has loaded its table | | | 6.9, 3.2, 2.2 |
| The target serves | | | 12.4, 5.7, 4.4 |
| A relay has sent 99% of its notices | 23.8, 11.3, 9.2 | 26.3, 14.8, 11.9 | 27.6, 14.8, 12.4 |
| Half of a wallet machine's coins are installed | 21.1, 9.7, 8.2 | 21.2, 9.7, 8.3 | 21.2, 9.8, 8.3 |
| 99% | 26.4, 14.7, 12.5 | 26.4, 14.7, 12.5 | 26.6, 14.7, 12.5 |
| All | 26.6, 14.9, 12.5 | 26.6, 14.9, 12.5 | 27.7, 14.9, 12.5 |
| The wallets have all confirmations | | | 51.6, 39.8, 37.5 |

| Single requests | Typical (p50), ms | Slowest 1% (p99), ms |
|---|---|---|
| Payment before the fault | 17, 13, 12 | 135, 155, 112 |
| Payment during the heal | 30, 24, 22 | 221, 239, 167 |
| Request for tickets, where none were pushed | 120, 92, 89 | 734, 6,910, 494 |
| Fix, until its result, which may wait for the next poll | 20,009, 15,339, 14,394 | 37,887, 28,841, 28,171 |

The worst 10 s after the fault had a payment p99 of 243, 255 and 179 ms. That is 1.8, 1.6 and 1.6 times the quiet one, and the target is 2. The slow machines made the quiet p99 high, which flatters the ratio.
While it healed, the target answered **74, 93 and 98%** of payments in time, and misses its target of 99%.

Shares of core time in percent, from `/proc` every 250 ms. The bulk ends when 99% are installed.

| Phase | Machines | Computing | Sending: system calls | Sending: other programs | Disk wait | Withheld | Idle |
|---|---|---|---|---|---|---|---|
| Quiet | Target | 7, 10, 11 | 8, 11, 9 | 8, 26, 26 | 2, 2, 1 | 62, 12, 3 | 14, 40, 50 |
| Quiet | Relays | 8, 8, 8 | 8, 9, 9 | 21, 23, 23 | 2, 2, 2 | 25, 20, 19 | 36, 39, 40 |
| Start-up | Target | 13, 30, 27 | 18, 12, 16 | 10, 33, 33 | 1, 3, 4 | 53, 7, 4 | **5, 16, 16** |
| Start-up | Relays | 11, 15, 17 | 10, 10, 10 | 23, 25, 27 | 1, 1, 1 | 25, 21, 17 | 30, 28, 28 |
| Start-up | Wallets | 13, 17, 18 | 10, 9, 9 | 16, 16, 19 | 2, 2, 1 | 22, 21, 14 | 37, 36, 39 |
| Bulk | Target | 28, 34, 35 | 12, 10, 11 | 21, 31, 32 | 1, 1, 1 | 29, 6, 5 | **10, 19, 17** |
| Bulk | Relays | 11, 12, 12 | 10, 10, 10 | 23, 24, 25 | 1, 1, 1 | 25, 21, 21 | 31, 31, 30 |
| Bulk | Wallets | 14, 16, 17 | 11, 8, 9 | 16, 17, 18 | 2, 1, 2 | 25, 19, 18 | 34, 38, 37 |

Computing is the benchmark's user time. Its system calls also include file reads and syncs. Other programs are the rest of the busy time: the tunnel, the VM's agent, kernel threads and the sampler.
In the bulk of run 3 the target received 29 MB a second, and sent 21. [Another entry](quiet-load.md) divides the quiet load.

| What was waited for | Measured |
|---|---|
| Relays waited for the target | They held fixes of about a million coins when it began to serve. It had installed 190,000, 230,000 and 260,000 by then. |
| The target waited for a core | It had about 100,000 coins queued, and installed about 150,000, 230,000 and 260,000 a second. |
| Wallets waited for a notice | Over a million at first. A relay stops its notices while its hold is full, so this follows the target too. |

| Why the last were last | Cause |
|---|---|
| Run 1 | A slower machine. The target had 53% of its time withheld during its start-up. One wallet machine, with 51% withheld, ended 1.1 s after the others. |
| Runs 2 and 3 | No machine was late: the last 1% took 0.2 and 0.1 s. Relays with 39 to 63% withheld sent their last notices just before the end. |

No fault other than the restore occurred. The heal time leaves out 104, 0 and 0 other fractures. In runs 1 and 2, the target's log counts 0.4 and 0.8 s less until it serves than the benchmark does, which was not traced.

## The limit

| Resource | Count | Least time, s |
|---|---|---|
| The target's disk | 2.5 GB at 1.8 GB/s, as measured on an earlier fleet | 1.4 |
| **The target's cores** | All work above the quiet load: 30.0, 17.3 and 16.5 core-seconds, on the 1.5, 1.9 and 2.0 cores that were neither withheld nor taken by that load | 20.3, 8.9, **8.1** |
| The wallet machines, likewise | 324, 234, 229 on 52 to 61 | 6.2, 4.0, 3.8 |
| The relays, likewise | 169, 129, 127 on 36 to 39 | 4.7, 3.4, 3.3 |

The rows subtract a quiet load that varies with the withheld time, so they are rough. **The limit is above the target of 6 s,** so no scheduling meets that target on these VMs.
The limit also assumes that no core is idle. In practice such a VM stays at [about 3.1 busy cores](quiet-load.md#more-threads-for-the-installs), with any number of threads, and that explains the rest of run 3.

For 6 s, the storm may take 12 core-seconds of the target with no idle core, or about 8 at 3.1 busy ones. A profile of a fix there is flat: its largest parts are the tickets' MACs, the key shares,
parsing, the install and the sealed reply, each with 5 to 9% of the process's time.

## Against 4fc1787

These ran in this order on one other fleet, whose hosts withheld a median of 2 to 7% of a server's time. They had 48 to 70 s of load, and skipped the final audit. No check failed, and no payment.
`perf` sampled the target in all but the last run and the traced one. 4fc1787 ran its own benchmark, which times a fix by the wallet's result.

| Commit | What it adds | Serves, s | 99%, s | All, s | Quiet p99, ms | Storm p99, ms | Share, % |
|---|---|---|---|---|---|---|---|
| 4fc1787 | | 3.3 | 11.9 | 12.9 | 17 | 75 | 99.9 |
| d2cff07 | Two datagrams for a fix, early installs | 3.6 | 13.5 | 13.6 | 61 | 82 | 97.4 |
| 6a27f38 | [Tags in place of Merkle paths](fix-without-paths.md), [a load in place](load-in-place.md) | 3.6 | 14.7 | 21.4 | 70 | 181 | 95.2 |
| d0b9b8f | [Huge pages](quiet-load.md#page-faults) | 3.2 | 12.4 | 12.5 | 55 | 40 | 96.9 |
| 3aa5c30 | [New regulators](storm-regulators.md), syncs 2 ms apart | 3.4 | 11.1 | 11.1 | 67 | 82 | 94.3 |
| 3aa5c30 | The same, with an execution trace | 3.3 | 10.2 | 10.3 | 43 | 56 | 96.7 |
| 4baebd5 | Installs in a pool; not kept | 3.3 | 11.7 | 14.0 | 67 | 99 | 97.4 |
| 4fc1787 | | 4.2 | 14.8 | 14.9 | 74 | 62 | 99.1 |

The builds also had the measurement below, and some were made just before their commit was rebased. One run of each cannot separate a change's gain from the noise.

- **These times of the later commits leave out 2,300 to 7,900 coins** that were paid during the catch-up. The benchmark took an early fix's reply for the end of the outage, and counted them as other fractures. The three runs above include them.
- **The 21.4 s** had two relays with half of their time withheld, and 15,000 polls a second at the target instead of 4,000. Wallets polled again while they awaited a notice. In the three runs above the target had 3,400 at most.
- **The 14.0 s** ended with the target's own subscribers, whom it notified only once its load had fallen. Their backups now take them.
- **The later commits' quiet p99 is inflated.** It was about 100 ms in the first ten seconds of the load, and 15 to 50 ms afterwards. The cause was not found.
- **The missed ballots were not traced to one cause.** The trace shows the target's socket without a datagram for up to 47 ms, and installs come in bursts. Votes probably wait in the tunnel behind bursts of fixes.

## Other workloads

`continents-full` ran once on a16d3bb and the fleet of the three runs, without the final audit. **It healed in 15.3 s, against a target of 10,** and 99% in 11.7 s.
The target served after 4.9 s, and installed 290,000 coins a second; its cores need 7.4 s. All but two coins had healed by 12.7 s. Those two were not traced.
The payment p99 was 660 ms against a quiet 330, and the share 98.5%.

**`empty-disk` ended in a congestion collapse,** in its one run on that commit and fleet, with 130 s of load. It was stopped 6.5 minutes after the wiped server's start, and has no report. The figures are from the samples of three servers.

| Seconds from that start | What happened |
|---|---|
| 29 | The target served. Until then it installed almost nothing. |
| 29 to 90 | It installed 190,000 to 260,000 coins a second, 15 million in all. A relay's requests for tickets rose from 12,000 or 16,000 a second to 22,000, while the target received about 500 fixes a second from each. |
| 90 to 120 | A relay's open repairs grew to hundreds of thousands of coins, and its socket began to drop datagrams. The installs fell to 2,000 a second. Healthy servers began to miss ballots, and later had 5,000 to 13,000 fractured coins. |
| 120 to 385, without new payments | A relay received about 90,000 packets a second, and dropped 55,000 to 61,000. The target installed 300 to 500 coins a second, and 44.8 million stayed fractured. Some payments still had no outcome at 285 s. |

The cause was not traced. After a wipe all 2 million wallets ask for tickets, and their repeated requests probably keep the relays saturated. The target also refused 3,000 to 9,000 frames a second by its rate limits.
On [eight-core servers](growth.md) an earlier commit healed the same wipe. [A later entry](congestion-collapse.md) has the causes and the fix.

### A limit on the installer's queue

Commit d51fdf9, whose branch is lost, shrank the allowance while fixes queue for the installer. On top of a16d3bb it ran `storm-full` once on the same fleet, with 50 s of load and no audit.
It healed in 13.9 s with 14% of the target's time withheld, at a p99 of 169 ms against 90, and a share of 98.8%. The queue fell to between 15,000 and 67,000 coins after the first three seconds of serving.
That is the best share of the later commits, but one run does not separate it from run 3. The limit was [built again](storm-regulators.md#the-installers-queue).

## The benchmark's own delay

A relay defers a fix's result until the wallet's next poll, so the benchmark used to read the coins from the target. It paused those reads while the wallets saw many results, and so saw one heal 10 s late.
Without the pause, the reads raised the target's user time from 9 to 13 µs a fix.

The server now reports when it has synced each fix. Such a time only dates a healing that a reply, a read or the audit shows later. A sample of 10,000 reads a second, and the time of the fix's first transmission, can refute it.
A refutation first failed the run. Overlapping faults can make an honest report look early, so the coin now counts from when it was seen instead.

## Earlier runs

Both commits ran on fleets of their own, with the earlier measurement. They raised the question of a regression.

| Commit | Healed, s | 99%, s | Serves, s | Quiet p99, ms | Storm p99, ms | Limit, s |
|---|---|---|---|---|---|---|
| fb49450 | 19.0, 21.0, 17.9 | 18.6, 20.4, 16.4 | 3.4, 6.4, 4.5 | 47, 94, 89 | 111, 275, 263 | 6.4 |
| 11f3a9d | 28.1, 39.8, 25.3 | 14.9, 30.2, 21.5, by the target's counter | 3.9, 5.7, 3.3 | 78, 60, 170 | 134, 174, 346 | 7.1 |

Those limits count only the target's computation, at 8 and 9 µs a fix. With its packets, the storm took 19 to 28 core-seconds there. The relays held 850,000 coins when it began to serve.

The first row led to a rebuild: fewer idle packets, a cheaper fix, installs during the load, and two datagrams for a repair.
In the second, one relay sent its notices 9 s after the others in two runs, and in run 2 the target pulled few fixes for 12 s while 38% of its time was withheld. That led to [new regulators](storm-regulators.md).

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
