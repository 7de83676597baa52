# One-machine figures of earlier commits

The manual had these figures until [the runs of commit a7b22c52](one-machine-runs.md) replaced them. Unless a commit is named, they are of release v0.3.0.
Cells list runs in order, and **bold** figures miss their target.

## One 32-core machine

All 25 servers and all wallets share one virtual machine with 32 AMD EPYC cores and one disk, so repairs compete with payments for the same cores.

    go build -o bin/ ./cmd/lodestone ./cmd/lodestone-bench
    bin/lodestone-bench run --workload workloads/NAME.json --report reports/NAME.json

`storm-tenth` ran at commit 765ad08, alternately with release 4fc1787, and the others at b3f970d. No payment failed, and no check found a violation.
Of the `storm-tenth` runs, only the first of 765ad08 had the final audit; every other workload had it. The hypervisor withheld up to 12% of the CPU time. The storm p99 should stay within twice the quiet one.

A coin counts as healed from its [synced install](../docs/benchmark.md#method). Small wallets get the server's confirmation at their next poll. Those of 4fc1787 got it with the fix's reply.

| Workload | Target, s | Healed, s | 99% healed, s | Confirmed, s | Quiet p99, ms | Storm p99, ms |
|---|---|---|---|---|---|---|
| `storm-tenth` at 4fc1787 | | 4.05, 2.35, 3.11 | 3.91, 2.21, 2.95 | | 17, 9, 26 | **107, 43, 85** |
| `storm-tenth` | half of that median: 1.55 | 1.41, **1.97**, 1.26 | 1.38, 1.86, 1.24 | 26.4, 26.9, 26.3 | 16, 27, 30 | **45, 68, 81** |
| `hosted-tenth`, on real hosts | 2 | 0.78 | 0.78 | 0.97 | 13 | 21 |
| `continents-tenth` | 4 | **4.26** | 2.94 | 28.7 | 228 | 245 |
| `phones-tenth`, 125,000 online coins | 2 | **2.51** | 1.12 | 25.6 | 107 | 113 |
| `cold-volume-tenth` | 1.2 times the load of 4.74 | 4.94 | 4.80 | 28.0 | 13 | **49** |
| `wipe-tenth` | 8 | **12.2** | 12.1 | 12.3 | 11 | **70** |
| `six-at-peak` | 10 | 8.81 | 6.89 | 27.7 | 136 | 2,287 |

- `continents-tenth` misses its target by one coin, and `phones-tenth` by eight. A phone's coins heal within 0.73 s of its wake at p99, against a target of 2 s.
- The wiped server serves after 2.1 s, and then takes 10 s for 6 million coins. A fix's median latency is 2.3 s meanwhile.
- `six-at-peak` has 64,568 other fractures, which took up to 5.2 s each. Its worst p99 from 2 s after the restore is **340 ms**.
- An idle wallet of `storm-tenth` causes 317 packets an hour, against a target of 330.

The following figures are of release 23ae138.

| Workload | Measure | Target | Measured |
|---|---|---|---|
| `settle-merchant` | `settle_seconds` | 2 s | 1.8, **2.2**, 1.9 s |
| `settle-lossy` | `settle_seconds` | 6 s | 3.7, 3.4, 3.5 s |
| `settle-wake` | `settle_seconds` | 15 s | 9.4 s |
| `settle-partition` | `settle_seconds`; p99 with 14 servers over quiet | 5.2 s; 3 | 3.1 s; **3.5**, 276 over 79 ms |
| `settle-no-quorum` | `settle_seconds`; `stalled_payment_seconds` | 5.2 s; 2 s | 3.2 s; **2.5 s** |

Every run passed its checks. The host withheld much of the CPU time in each third run. [The journal](repair-pipeline.md#one-machine) has the commits, and wire version 2 beside them.

Any other workload with up to 250,000 fractured coins should settle in 4 s plus 20 times its round trip and jitter, and 8 s more after wallets wake or restart.
Ten unseen [generated](../docs/benchmark.md#generated-workloads) workloads ran once each at commit 765ad08. All passed their checks and the audit, no payment failed, and nine met that target.
The last column is the worst p99 from 2 s after the last fault.

| Seed | Target, s | Settled, s | Last stalled payment, s | Quiet p99, ms | Later p99, ms |
|---|---|---|---|---|---|
| 9101 | 6.16 | 2.65 | 0.12 | 143 | 142 |
| 9102 | 4.42 | 1.09 | 0.04 | 41 | 34 |
| 9103 | 4.12 | **4.46** | 3.77 | 22 | **757** |
| 9104 | 4.00 | 1.85 | 0.63 | 9 | 8 |
| 9105 | 4.20 | 1.82 | 0.58 | 17 | 16 |
| 9106 | 4.00 | 1.83 | 0.00 | 8 | 7 |
| 9107 | 7.92 | 5.25 | 0.90 | 330 | 271 |
| 9108 | 4.16 | 2.13 | 0.01 | 56 | 24 |
| 9109 | 12.14 | 7.44 | 0.00 | 13 | 13 |
| 9110 | 16.42 | 9.73 | 0.74 | 694 | 920 |

Seed 9103 stalls payments for about 6 s, and their backlog takes nearly 4 s to clear. Two more runs, at b3f970d, settled in **4.36** and **5.00** s.

### Voting with locks

Release 4fc1787, which has no locks, and commit a2af318a ran alternately on that machine; the last row is of commit 4e13776. Every run passed its checks.
The difference in the first row is within the noise. The last row misses its target of 3 times, and predates a [change](bugs/lost-ballot-on-14-servers.md) that cut it by a third in virtual time ([journal](voting-with-locks.md#cost)).

| Workload | Measure | 4fc1787 | With locks |
|---|---|---|---|
| `peak` | p99, ms | 14.1, 12.0, 10.8 | 12.3, 12.9, 11.6 |
| `settle-partition` | p99 with 14 servers, ms, against a quiet 78 | **244, 266, 241** | **470, 498, 475** |

## Beside etcd

Lodestone and a 25-member etcd ran `peak` in turn on one 32-core machine. A rate is sustained if p99 stays under 1 s for 15 s, in steps of 4,000.

| System | Sustained changes a second | p99 at that rate, ms |
|---|---|---|
| Lodestone | 24,000, 24,000, 28,000 | 128, 105, 870 |
| etcd | 20,000, 16,000, 16,000 | 696, 114, 289 |

The ratio of the medians is **1.5**, and the target is 2 ([journal](payment-queries.md)).

Commit b3f970d has no complete search. These single runs were on three machines, whose hypervisors withheld different shares of the CPU time.

| System | Withheld, % | Offered a second | p99, ms |
|---|---|---|---|
| Lodestone, `peak` unchanged | under 1 | 4,000 | 11 |
| Lodestone | under 1 | 24,000 | 30 |
| Lodestone | 27 | 24,000; 28,000 | **2,113**; **81,935**, with 5,900 completed a second |
| etcd, on the same machine | 19 | 16,000; 20,000 | **2,844**; **4,130** |
| Lodestone | 25 | 28,000; 32,000 | No result within a timeout of 90 s |

    (cd benchmarks/etcd && go build -o ../../bin/etcd-bench . && cp "$(go tool -n server)" ../../bin/etcd)
    benchmarks/etcd/find_saturation.py 20000 etcd bin/etcd-bench --etcd bin/etcd
    benchmarks/etcd/find_saturation.py 24000 lodestone bin/lodestone-bench run --server-threads 1
