# Where the time of the full storm goes

## The question

Which machines and which waits make up the heal time of `storm-full`, and why are the last coins last? On one machine, the servers and
wallets share cores and a loopback network, and the table of 60 million coins does not fit 25 times. The smallest fleet that answers
it is the job's own: 25 four-core servers and 28 four-core wallet machines, with an MTU of 1,500.

The repair pipeline, the catch-up and the peer links have been rebuilt since commit fb49450, whose heal the restored server's cores limited.
Does the heal now meet its target of 6 s, and which resource limits it?

## Answer

**The restored server's cores are the limit, and everything else waits for it.** The heal took 17.9 to 21.0 s, about three times the limit of 6.4 s.
The tail from 90% of the wallet machines to the last was at most 0.5 s.

Commit fb49450 ran three restores on one fleet of AMD EPYC VMs ([commands](../docs/benchmark.md#where-the-time-goes),
[reports](../benchmarks/reports)). Each healed 2.4 million coins with 1.4 million fixes, passed every check, and failed no payment.
Cells list runs 1, 2 and 3. Times count from the start of the restored server, the **target**. The other 24 are **relays**.

A user-space tunnel carries every packet on the VM's own cores, and processors differ by up to a factor of 2. The target's host withheld a quarter of its
CPU time in the storm, against a median of 7 to 10% for the other servers. No other commit ran on these VMs, so these runs show neither a gain nor a regression
against the 8.4 to 16.8 s of earlier ones. The sampler's and the profiler's own cost is included, and was not measured.

## The table

| | 50% of machines, s | 90%, s | Last, s |
|---|---|---|---|
| **Whole job** (limit 6.4 s) | | | **19.0, 21.0, 17.9** |
| The target has loaded its table | | | 2.1, 5.3, 3.5 |
| The target serves | | | 3.4, 6.4, 4.5 |
| A relay has sent 99% of its grants | 16.8, 18.5, 14.8 | 17.8, 19.3, 15.9 | 18.1, 19.8, 17.6 |
| A wallet machine has 99% of its tickets | 17.7, 18.7, 15.3 | 17.8, 18.7, 15.4 | 17.8, 20.1, 15.5 |
| It has healed half of its coins | 12.5, 14.5, 10.7 | 12.7, 14.7, 10.9 | 12.7, 15.3, 11.0 |
| It has healed 99% | 18.6, 20.4, 16.4 | 18.6, 20.4, 16.4 | 18.6, 20.7, 16.5 |
| It has healed all | 18.9, 20.5, 16.5 | 19.0, 20.5, 17.5 | 19.0, 21.0, 17.9 |

| Single requests | Typical (p50), ms | Slowest 1% (p99), ms |
|---|---|---|
| Payment before the fault | 8, 8, 7 | 47, 94, 89 |
| Payment during the heal | 13, 11, 13 | 47, 169, 157 |
| Request for tickets | 43, 38, 39 | 639, 237, 294 |
| Fix, until the target's result | 2,922, 2,918, 3,043 | 7,476, 7,387, 5,515 |

The worst 10 s after the fault had a payment p99 of 111, 275 and 263 ms, over twice the quiet one. In run 1 that was after the heal, for a cause that is not traced.
While it healed, the target answered 90, 95 and 96% of payments in time, and misses its target of 99%.

Shares of core time in percent, from `/proc` every 250 ms. The bulk ends when 90% of the wallet machines have healed 99%.

| Phase | Machines | Computing | Sending: system calls | Sending: other programs | Disk wait | Withheld | Idle |
|---|---|---|---|---|---|---|---|
| Quiet | Relays | 8, 8, 8 | 11, 12, 11 | 24, 25, 23 | 3, 3, 3 | 18, 13, 15 | 37, 40, 41 |
| Quiet | Wallets | 8, 8, 8 | 7, 6, 6 | 16, 17, 15 | 1, 1, 1 | 10, 13, 10 | 59, 55, 60 |
| Start-up | Target | 23, 19, 19 | 17, 17, 19 | 35, 22, 26 | 3, 3, 3 | 9, 31, 22 | **13, 9, 11** |
| Start-up | Relays | 15, 12, 13 | 11, 12, 11 | 29, 29, 29 | 1, 2, 2 | 13, 10, 10 | 31, 35, 35 |
| Start-up | Wallets | 20, 15, 18 | 10, 8, 8 | 24, 21, 22 | 1, 1, 1 | 9, 10, 11 | 37, 45, 41 |
| Bulk | Target | 27, 31, 32 | 14, 11, 11 | 25, 25, 25 | 1, 0, 0 | 25, 23, 21 | **9, 9, 11** |
| Bulk | Relays | 10, 11, 11 | 12, 12, 12 | 28, 29, 28 | 2, 2, 2 | 14, 10, 14 | 33, 36, 34 |
| Bulk | Wallets | 16, 16, 17 | 9, 8, 8 | 22, 22, 22 | 1, 1, 1 | 7, 10, 12 | 46, 43, 40 |

Computing is the benchmark's user time. Its system calls also include file reads and syncs. Other programs are the rest of the busy time: the tunnel,
the VM's agent, kernel threads and the sampler. The target's disk was busy for 35 to 50% of the start-up, and 13% of the bulk.

| What was waited for | Measured |
|---|---|
| Wallets waited for a grant | About a million at once. From the moment the target served, that number hardly fell for 3 to 6 s. |
| Relays waited for the target | They held fixes of 830,000 to 860,000 coins when it began to serve, and mostly 250,000 to 600,000 later. That is the 3 s of a fix. |
| The target waited for a core | It had about 100,000 coins queued throughout the bulk, and healed 80,000 to 250,000 a second. |

| Why the last were last | Cause |
|---|---|
| Run 1 | Waiting for the target: all wallet machines ended within 0.1 s. The last three relays had 46 to 52% withheld, against a median of 7%. |
| Run 2 | A slower machine: one wallet machine had 59% withheld, lagged by up to 3 s, and ended 0.5 s late. |
| Run 3 | Probably a slower machine: 15 coins healed in the last second, while a relay with 52% withheld was still granting. The coins were not traced to it. |

No late machine had more work: their coins or waiting wallets were within 1% of the median. No fault other than the restore occurred.

## The limit

| Resource | Count | Least time, s |
|---|---|---|
| The target's disk | 2.5 GB at 1.2 GB/s, which direct reads reached after the runs | 2.1 |
| **The target's cores** | 3.7 core-seconds to load and compare (run 1's profile), and 11.1 of user time above the quiet load for the fixes. Payments and polls take 1.7 of the 4 cores. | **6.4** |
| The same, as measured: all work above the quiet load, on the cores that were not withheld | 19, 28, 25 core-seconds on 1.4, 1.8, 2.0 cores | 13.3, 15.8, 12.5 |
| The wallet machines, likewise | 335, 298, 322 on about 64 | 5.0, 4.7, 5.0 |
| The relays, likewise | 148, 156, 148 on about 41 | 3.8, 3.7, 3.5 |

The limit takes today's computation, 8 µs a fix, and assumes that the load overlaps the installs, that the storm's packets are free, and that no time is withheld.
With less computation only the disk's 2.1 s remains. The measured rows subtract a quiet load that varies with the withheld time, so they are rough.

## What follows

The machine was busy, so give it less to do. A shorter tail would gain 1.5 s at most.

1. **Take other work off the target.** It has 1.4 to 2 spare cores of 4. Four fifths of a server's quiet load is system calls and other programs, and it gets
   6,600 polls a second. Separate relays, fewer idle packets, and a target that takes no subscriptions while it heals each free cores where they count.
2. **Cut the cost of a fix there.** At 3 µs in place of 8, the limit falls from 6.4 to 3.4 s. In run 1's profile system calls have 17%, copying and clearing memory 16%, and SHA-256 8%.
   Verifying and installing have only 10 and 9%, so the path around them matters as much.
3. **Overlapping the load with the installs gains little by itself on four cores.** The target is only 9 to 13% idle during its start-up.
   It pays once 1 and 2 are done, and on a slow volume.
4. **Two datagrams for a fix come next, not first, with 28 wallet machines.** Relays and wallet machines were a third or more idle, and the target gets its fixes in batches anyway.
   But their least times of 3.5 to 5 s leave no room for a heal in 6 s, and with [hundreds of machines](many-machines.md) the datagrams are the limit already.
5. **Payments must go first at the target,** which misses 4 to 10% of them. A host that sends one fix for many accounts would also remove most of the cost of each fix.
6. **Compare commits on the same VMs, and record the target's withheld share.** At a quarter, it takes 0.9 of the 2.3 cores that the storm could have.

Wrong guess: that the wallet machines were the limit, as the report's flag says for runs 2 and 3. That flag follows the worst single machine, and the median one was 44% idle or more.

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
