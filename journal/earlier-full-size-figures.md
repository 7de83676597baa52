# Full-size figures of earlier commits

The manual had these figures until [the runs of commit a7b22c52](full-size-runs.md) replaced them. Unless a commit is named, they are of release v0.3.0.
**Bold** figures miss their target. The [reports](../benchmarks/reports/earlier) are kept.

## 25 four-core machines

Each server has a virtual machine with four AMD EPYC cores and 16 GiB, and the wallets run on 28 more. A user-space tunnel carries
every packet on the machine's own cores. A restored server starts with a cold page cache.
`storm-full` restores one server to a snapshot that lacks 2.4 million changes, among 60 million coins and 2 million wallets, under 4,000 changes a second.
[Benchmark](../docs/benchmark.md#many-machines) has the commands.

These runs are of commit a16d3bb. The three storms had 70 s of load, and passed every check and the audit; `continents-full` skipped the audit. No payment failed.
Share is that of the payments that the restored server answers while it heals. Withheld is the part of its CPU time that its hypervisor took meanwhile; other machines lost up to 65%.

| Run | All healed, s | 99% healed, s | Confirmed, s | Quiet p99, ms | Storm p99, ms | Ratio | Share, % | Withheld, % |
|---|---|---|---|---|---|---|---|---|
| Target | 6, or 10 across continents | | | | | 2 | 99 | |
| `storm-full` 1 | **27.7** | 26.4 | 51.6 | 135 | 243 | 1.8 | **74.2** | 39 |
| `storm-full` 2 | **14.9** | 14.7 | 39.8 | 155 | 255 | 1.6 | **92.7** | 6 |
| `storm-full` 3 | **12.5** | 12.5 | 37.5 | 112 | 179 | 1.6 | **98.2** | 5 |
| `continents-full` | **15.3** | 11.7 | 37.3 | 330 | 660 | 2.0 | **98.5** | 8 |

A coin is healed once the server has synced its fix, and confirmed once its wallet knows. The server serves after 4.4 to 12.4 s.
Its cores are the limit, and need at least 8.1 s; [the journal](earlier-time-breakdown.md) shows where the time goes.

**`empty-disk` did not finish on these machines.** A quarter of its 60 million coins healed in 90 s, against a target of 100 s for all. All servers then stayed [overloaded](congestion-collapse.md) until the run was stopped, five minutes later.

On quieter VMs, release 4fc1787 took 12.9 and 14.9 s, with shares of 99.9 and 99.1%. Between its two runs, six runs of commits shortly before a16d3bb took 10.3 to 21.4 s, with shares of **94 to 97%**.
Release 23ae138 took 8.4 to 14.5 s on a third fleet.

The following runs are of earlier commits, and have [reports](../benchmarks/reports/earlier). The hosts withheld a median of 5 to 9% of a machine's CPU time, and up to 41%.
No payment failed, and no check found a violation.

| Workload | Target, s | All healed, s | 99% healed, s | Quiet p99, ms | Storm p99, ms | Ratio | Share, % |
|---|---|---|---|---|---|---|---|
| `storm-full-mobile` | 12 | 9.9 | 7.8 | 129 | 239 | 1.8 | **98.6**, with 1% lost packets |
| 300 one-core wallet machines | 10 | **28.5** | 26.0 | 59 (about 25 after 7 s) | 68 | 1.2 (**2.7**) | **97.7** |
| Eight-core servers | 7 | **15.0** | 11.4 | 77 | 107 | 1.4 | 99.9 |
| `storm-100`, after serving | 1 | **1.15** | 0.92 | 89 | 103 | 1.2 | 99.9 |
| `empty-disk`, incomplete | 150 | **289** | 251 | 50 | 127 | **2.6** | **44** |

The first row predates a [correction](many-machines.md#seven-relays-starved-the-others) of the [pacing](relay-rates.md). The last three predate that pacing, and their quiet p99 is two to four times the usual. The incomplete run lost a wallet process.
On an empty disk the restored server serves after 25 s.
A server uses 3.7 GB of memory and 2.8 GB of disk. [The journal](relay-rates.md) has each run's commit and the causes of the misses.

With 300 wallet machines the servers' tunnels are the limit: [bare packets](many-machines.md#what-the-network-allows) of the storm take 14 s, or 19 s at a p99 of 31 ms against 11.
`one-coin` sustains 32,000 payments a second with a p99 of **207 ms**. The target is 40,000 under 100 ms.

## 300 million coins

`growth` has 10 million wallets, 90% of them suspended, and restores a snapshot that lacks 7.2 million changes, under 12,000 a second. It ran once, at about commit 24df5d9, on 25 servers
of eight AMD EPYC cores and 32 GiB, and 28 wallet machines as above. It passed every check and the audit, and no payment failed. The hypervisors withheld up to 68% of a machine's CPU time.

| `growth` | Healed, s | 99% healed, s | p99 from a wake, s | Quiet p99, ms | Storm p99, ms | Ratio | Share, % |
|---|---|---|---|---|---|---|---|
| Target | 12 | | 5 | | | 2 | 99 |
| 4.2 million online coins | **21.2** | 18.0 | **9.9** | 342 | 745 | **2.2** | **92** |

The server loads its table in 3.9 s, and serves after 7.4 s. After 12 s, 91% of the coins are healed; the largest wallets probably take the rest.
The server's cores would allow 4.4 s ([journal](growth.md)).

On those machines, a wiped server of 60 million coins served after 16 s, and its own count of fractured coins was below 100 after 90 s. That run has no verdict, because its coordinator ran out of memory.

## Hosts

The 25 servers have four AMD EPYC cores each, and each [host](../docs/benchmark.md#hosts) has eight. Eight more four-core machines make the HTTP requests over TLS, with [these commands](../docs/benchmark.md#many-machines).
The tunnel takes about one of a host's cores, and the machines' hypervisors withheld a median of 13 to 22% of a server's CPU time. No payment failed in any run, and no check found a violation.
Rows marked "no audit" skipped the final audit. [The journal](hosts-on-machines.md) has the builds, which differ slightly, and the other runs.

`hosted-full` restores one server under 4,000 changes a second, with 2.27 million fractured coins in 2 million accounts on two hosts.

| Run | Healed, s | Quiet p99, ms | Storm p99, ms | Ratio | Host memory, MB |
|---|---|---|---|---|---|
| Target | 8 | | | 2 | |
| 1 | **17.2** | 229 | 226 | 1.0 | 1,725 |
| 2, no audit | **16.0** | 165 | 357 | **2.2** | 1,814 |

The hosts' repairs set the pace in the first run, and the restored server's cores in the second. Each has [about 7 s of work](earlier-time-breakdown.md#with-real-hosts).

`host-million` has one host of a million accounts, and restores a server during the load. `--transfers-per-s` sets the offered rate. The host answered 1.3 to 1.4 s after its start; the target is 3 s.

| Offered a second | Completed a second | Quiet p99, ms | Storm p99, ms | Payments refused at least once | Host memory, MB |
|---|---|---|---|---|---|
| Target | 10,000 | | | | 2,000 |
| 2,500, no audit | **2,504** | 369 | 785 | None | 1,812 |
| 3,000 | **2,385** | 29,156 | 28,412 | 43% | **2,090** |
| 10,000, no audit | **2,195** | 181,236 | 164,496 | 68% | **2,113** |

Plan for at most 2,500 payments a second on eight such cores. A payment takes about 1.9 ms of CPU time, and the target needs 0.55. Above that rate the host answers the excess sends with `busy` after a second.
The benchmark repeats them until they succeed, which the latencies include.

## Real faults

`external-faults` ran on 25 server and 12 to 20 wallet machines of 4 cores, with [faults from outside](../docs/benchmark.md#faults-from-outside): power cuts, partitions, disk and clock faults,
a rolling restart, a foreign snapshot, and a replaced machine and operator. Every run passed its checks, and `lodestone-audit` passed both records ([journal](real-faults.md)).

| Fault | Last stalled payment after a quorum served, s | Coins settled after all 25 served, s |
|---|---|---|
| Target | 3 | 10 |
| Power cut to all 25 | **6.3, 4.5, 5.2** | 6, 4, 9 |
| Partition without a quorum | 2.7 | 4 |

## Separate relays

**Relays did not shorten the full storm, because the restored server's four cores limit it.** Every fix ends there, whichever machine has relayed it.
Relays halve a server's polls, and took about 0.25 of a core off each of the other servers during the storm.

| Relays for each server | Restored server | 99% healed, s | All, s | Peak fixes sealed a second | Payment p99, quiet and storm, ms | Withheld from the restored server, % |
|---|---|---|---|---|---|---|
| 0 | 7 | 11.7 | 13.1 | 257,000 | 100, 218 | 9 |
| 0 | 6 | 13.3 | 15.1 | 232,000 | 179, 262 | 8 |
| 1 | 7 | 13.2 | 45.3 | 264,000 | 202, 407 | 21 |
| 1 | 6 | 14.4 | 20.9 | 240,000 | 128, 337 | 8 |
| 2 | 7 | 57.7 | 74.0 | 424,000 | 123, 264 | 54 |
| 2 | 6 | 14.2 | 37.2 | 439,000 | 170, 358 | 8 |

The runs are of commit cf78631c, and of [`storm-full`](../docs/benchmark.md#many-machines), shortened to 55 s and without the final audit, on AMD EPYC VMs with an MTU of 1,500: 25 four-core servers, 180 one-core wallet machines and two-core relays.
Each healed 2.4 million coins, with no violation and no failed payment. All miss the targets of 10 s without relays and 6 s with them.
The last coins came later in every run with relays; [the journal](separate-relays.md#on-separate-machines) has the causes. A user-space tunnel carried the packets on the same cores, and the VMs' speeds differ.
