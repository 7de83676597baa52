# Where the time of the full storm goes

## The question

Which machines and which waits make up the heal time of `storm-full`, and why are the last coins last? On one machine, the servers and
wallets share cores and a loopback network, and the table of 60 million coins does not fit 25 times. The smallest fleet that answers
it is the job's own: 25 four-core servers and 28 four-core wallet machines, with an MTU of 1,500. [An earlier entry](earlier-time-breakdown.md) has the tables up to commit a16d3bb.

## Answer

**The target of 6 s is missed.** Commit a7b22c52 healed in 14.2, 7.9 and 9.8 s, and 99% in 6.7, 5.7 and 8.1 s.
The restored server's cores limit the 99%, and need 4.8, 3.9 and 5.6 s if none is idle. One or two starved wallet machines cause the rest.

The three runs were on one fleet of AMD EPYC VMs, with 70 s of load each ([commands](../docs/benchmark.md#where-the-time-goes), [reports](../benchmarks/reports)).
Each healed 2.4 million coins, passed every check and the final audit, and failed no payment. No install was refuted.
Cells list runs 1, 2 and 3. Times count from the start of the restored server, the **target**. The other 24 are **relays**.
A user-space tunnel carries every packet on the VM's own cores, and processors differ by up to a factor of 2. The cost of the sampler and of the target's CPU profile is included.

## The table

| | 50% of machines, s | 90%, s | Last, s |
|---|---|---|---|
| **Whole job** (limit 4.8, 3.9, 5.6 s) | | | **14.2, 7.9, 9.8** |
| The target has loaded its table | | | 1.4, 1.4, 1.7 |
| The target serves | | | 2.9, 2.6, 3.7 |
| A relay has sent 99% of its notices | 4.3, 4.7, 5.9 | 7.3, 4.9, 8.7 | 8.0, 7.7, 9.7 |
| Half of a wallet machine's coins are installed | 4.3, 3.8, 5.8 | 4.7, 3.9, 5.8 | 5.5, 4.2, 5.8 |
| 99% | 6.6, 5.6, 8.1 | 6.7, 5.7, 8.1 | 9.0, 6.1, 8.1 |
| All | 7.8, 6.0, 8.2 | 7.8, 6.0, 8.2 | 14.2, 7.9, 9.8 |
| The wallets have all confirmations | | | 33.9, 31.0, 33.4 |

| Single requests | Typical (p50), ms | Slowest 1% (p99), ms |
|---|---|---|
| Payment before the fault | 10, 7, 14 | 171, 73, 144 |
| Payment during the heal | 14, 19, 27 | 256, 143, 213 |
| Request for tickets, where none were pushed | 82, 86, 95 | 426, 320, 269 |
| Fix, until its result, which may wait for the next poll | 12,504, 12,564, 13,510 | 26,018, 25,302, 26,668 |

The worst 10 s after the fault had a payment p99 of 313, 144 and 220 ms. That is 1.8, 2.0 and 1.5 times the quiet one. The slow machines made the quiet p99 high, which flatters the ratio:
v0.4.0 had a quiet p99 of 79 and 44 ms in its two undisturbed runs. That difference was not traced.
While it healed, the target answered **98.2**, 99.6 and **98.4%** of payments in time, against a target of 99%. v0.4.0 answered 99.5 and 99.9%.

Shares of core time in percent, from `/proc` every 250 ms. The bulk ends when 99% are installed.

| Phase | Machines | Computing | Sending: system calls | Sending: other programs | Disk wait | Withheld | Idle |
|---|---|---|---|---|---|---|---|
| Quiet | Target | 8, 8, 8 | 7, 7, 8 | 21, 25, 23 | 1, 1, 2 | 4, 2, 16 | 58, 57, 43 |
| Quiet | Relays | 8, 8, 8 | 8, 8, 8 | 24, 25, 22 | 2, 1, 2 | 15, 8, 17 | 45, 50, 43 |
| Start-up | Target | 31, 28, 30 | 11, 13, 12 | 36, 36, 33 | 4, 4, 4 | 5, 4, 9 | **13, 16, 13** |
| Start-up | Relays | 18, 17, 17 | 11, 12, 11 | 31, 31, 28 | 1, 1, 1 | 9, 8, 16 | 30, 31, 27 |
| Start-up | Wallets | 19, 19, 19 | 10, 10, 10 | 19, 21, 19 | 1, 1, 2 | 17, 13, 18 | 33, 37, 33 |
| Bulk | Target | 36, 39, 35 | 11, 9, 11 | 33, 32, 31 | 1, 1, 1 | 3, 4, 4 | **17, 15, 18** |
| Bulk | Relays | 15, 17, 14 | 11, 12, 11 | 31, 32, 27 | 1, 1, 1 | 10, 9, 15 | 32, 30, 32 |
| Bulk | Wallets | 19, 22, 18 | 10, 11, 10 | 20, 22, 18 | 1, 1, 2 | 16, 15, 21 | 34, 29, 31 |

Computing is the benchmark's user time. Its system calls also include file reads and syncs. Other programs are the rest of the busy time: the tunnel, the VM's agent, kernel threads and the sampler.

| What was waited for | Measured |
|---|---|
| Relays waited for the target | They held fixes of 0.5 to 0.95 million coins when it began to serve. |
| The target waited for a core | It had 65,000 to 95,000 coins queued, and installed about 500,000, 600,000 and 440,000 a second. |
| Wallets waited for a notice | Over a million at first. A relay stops its notices while its hold is full, so this follows the target too. |

| Why the last were last | Cause |
|---|---|
| Run 1 | Two wallet machines had 48 and 53% of their time withheld, and lagged by up to 4.6 s. They ended 6 s after the other 26. Only 33 coins healed after 10 s. |
| Run 2 | One wallet machine had 46% withheld, and lagged by up to 1.7 s. Only two coins healed after 6.75 s. |
| Run 3 | One coin healed after 8.25 s, on a wallet machine with 61% withheld. |

Why single coins of a starved machine take seconds more was not traced. A lost datagram and the repair's backoff would explain it.
No fault other than the restore occurred. The heal time leaves out 496, 0 and 0 other fractures.

## The limit

| Resource | Count | Least time, s |
|---|---|---|
| The target's disk | 2.5 GB at 1.8 GB/s | 1.4 |
| **The target's cores** | All work above the quiet load: 11.5, 9.1 and 12.4 core-seconds, on the 2.4, 2.3 and 2.2 cores that were neither withheld nor taken by that load | **4.8, 3.9, 5.6** |
| The wallet machines, likewise | 157, 149, 172 on 58 to 63 | 2.6, 2.4, 3.0 |
| The relays, likewise | 125, 108, 126 on 45 to 49 | 2.5, 2.2, 2.8 |

The rows subtract a quiet load that varies with the withheld time, so they are rough. Commit a16d3bb needed 16.5 core-seconds or more, on other VMs.
The 99% take about 1.4 times the limit. The limit assumes that no core is idle, and such a VM stays at [about 3.1 busy cores](quiet-load.md#more-threads-for-the-installs).

## Other workloads

Each ran once, on VMs of its own. The limit is that of the target's cores, counted as above.

| Workload | Serves, s | 99%, s | All, s | Core-seconds on spare cores | Limit, s | The target's idle time in the bulk, % |
|---|---|---|---|---|---|---|
| `storm-full`, 474 one-core wallet machines | 4.1 | 19.8 | 22.6 | 15.2 on 1.8 | 8.4 | 29 |
| `continents-full` | 4.4 | 8.1 | 20.3 | 11.8 on 2.4 | 5.0 | 25 |
| `empty-disk` | 24.2 | 133.5 | 141.6 | 211 on 2.3 | 93 | 18 |
| `growth`, on eight cores | 7.7 | 12.4 | 13.6 | 23.3 on 4.8 | 4.9 | 43 |

- **With 474 machines, the relays' pacers are the limit.** After 7 s the target had only about 10,000 coins queued, while 800,000 wallets awaited a notice.
  The sampled relay stayed at its limit of queueing, with 3,700 to 5,600 repairs a second, although the relays had a third of their time idle.
  The tunnel and the kernel took 32% of a relay before the fault, against 24% with 28 machines. A [model of the bare packets](many-machines.md#what-the-network-allows) on 400 machines
  also saturated near 100,000 fixes a second, though with five datagrams for each. Separate relays could help here, and were not run at this size.
- **`continents-full` missed by one coin.** All but five had healed after 9 s, and all but one after 9.8 s. Its wallet machine had a third of its time withheld.
  It probably waited for its wallet's next poll, which was not traced.
- **`empty-disk`** installed almost nothing until the target served. It then installed 290,000 to 610,000 coins a second, and 965,000 once the load had ended.
  The last 1% took 8 s, behind a relay with 58% of its time withheld. The target refused up to 8,400 frames a second by its rate limits, and 65,554 coins fractured anew.
- **`growth`** read its table for 4.5 s. In its sixth and seventh seconds the target was a third idle with almost no fix queued, while the relays held 2.2 million coins.
  [The comparison](growth.md#the-comparison) is still the part to trace. The tail of [large wallets](growth.md#one-large-wallet) fell from 9 s to about 1.

## With real hosts

`hosted-full` ran once on 25 four-core servers and two eight-core hosts. It healed 2.27 million coins in **13.8 s**, against a target of 8 s. The target had 20% of its time withheld meanwhile.

| Seconds | What happened |
|---|---|
| 0 to 4.4 | The target loaded for 2.7 s, and compared. It had installed 1.1 million coins when it began to serve. |
| 5 to 8 | **It installed only about 27,000 coins a second,** while the relays held 700,000. Its allowance had fallen to 2,100 coins, and it was 16% idle. |
| 8 to 13.8 | It installed 140,000 to 205,000 a second. |

| Resource | Count | Least time, s |
|---|---|---|
| **The target's cores** | 16.8 core-seconds on 2.1 spare cores | **8.1** |
| A host's | 14.1 and 11.3 on 3.8 and 3.9 | 3.7, 2.9 |

The stall is probably the benchmark's doing. It sees no fix of a host, so it reads the fractured coins from the target, and reads faster when many have healed.
The target's checks rose from 290 to 1,100 a second as it began to serve, and reads of the table had 17% of its profile. The allowance yields to such a load.
The same load may explain the share of **56%**. No run without those reads tested this.
