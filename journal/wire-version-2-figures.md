# Server and simulator figures of wire version 2

These were measured before the repair pipeline, the faulty server of the simulator and the present catch-up, and were not repeated.

## Coin store

60 million coins on a shared AMD EPYC virtual machine with ext4, while other work kept most of its cores busy.
A range covers two or three runs.

    GOMAXPROCS=4 go test ./internal/store -run '^$' -bench NAME -benchtime TIME -coins 60000000

| `NAME`, `TIME` | Measure | Result |
|---|---|---|
| `Open$`, `1x` | Load from the page cache, with an empty log or one of 1.5 times its limit | 0.8 to 1.6 s, depending on the speed of page faults |
| | Peak resident memory | 2.70 GB; 3.13 GB with that log |
| `Table`, `0.5s` | Read of a random coin (one run) | 0.32 µs |
| | Vote and confirmation of a random coin, with its share of the log write (one run) | 1.4 µs |
| `Fix`, `0.5s` | Prefetch, read and write of a random coin's AN (one run) | 0.19 µs |
| `Commit`, `15x` | Arrival to sync at 40,000 ownership changes/s (format version 1) | p50 0.3 to 1.2 ms, p99 3.8 to 8.0 ms |
| | The same during a checkpoint | p50 0.6 to 1.2 ms, p99 6.4 to 14.5 ms |

A full table takes 2.47 GB of disk. By calculation its log adds 0.54 GB at twice its limit, and grows
beyond that only while checkpoints fail or are slower than the writes. A start from a cold page cache is bound by reading
those files: 2.5 to 3.0 s at 1 GB/s. [coin-store.md](coin-store.md#start-up-with-24-byte-tags) has measurements.

## Anti-entropy

With 60 million coins and 4,000 changes
a second, passes and heartbeats cost a server 1.5% of a core and 141 kB/s (`go test ./internal/server -bench AntiEntropy -catch-up-coins 60000000`,
one run on a shared AMD EPYC VM, without network or delay).

## Fleet totals

Nothing is counted unless someone asks. If two or more servers have fractured or fenced coins, each scans its table for
their IDs, and reuses the result so that scans take at most 5% of a core and produce 1 MB a second. During a large repair the
totals are thus estimates, from current counts and lists up to 5 s old.

| Fractured, of 60 million | Scan | List | Comparing six lists |
|---|---|---|---|
| 600 | 15 ms | 5 KB | 1 ms |
| 2.4 million | 130 ms | 4.8 MB | 290 ms |
| All | 100 ms | 13 KB | 1 ms |

These are from one run of `go test ./internal/monitor -run NONE -bench CoinLists -coins 60000000 -benchtime 10x` on a shared 32-core AMD EPYC machine.

## Largest simulator search

`lodestone-sim search` ran the first 1,000,004 seeds with no failure: 873,821 with 5 servers, 116,182 with 9 and 10,001 with 25.
They simulated 2,048 hours, in under 2 minutes on 53 four-core machines that each took one range (`--first`, `--count`).

| Path | Schedules that reached it |
|---|---|
| A transfer was saved | 783,126 |
| A copy of the wallet saved one | 119,687 |
| A round advanced | 248,958 |
| An abstention was cast | 171,028 |
| A disk was restored or wiped | 546,882 |
| A disk that had served was discarded | 46,470 |
| A server learned a record that it had missed | 328,458 |
| A recovery had a horizon above 0 | 439,174 |
| A fix was applied | 704,734 |
| A fix was refused | 255,681 |
| A server crashed inside a disk operation | 169,641 |

## 25 four-core machines

Each server has a virtual machine with four AMD EPYC cores and 16 GiB, and the wallets run on 28 more. A user-space tunnel carries
every packet on the machine's own cores, and the machines' speeds differ by up to a factor of 2. A restored server starts with a cold page cache.
`storm-full` restores one server to a snapshot that lacks 2.4 million changes, among 60 million coins and 2 million wallets, under 4,000 changes a second.
[Benchmark](../docs/benchmark.md) has the commands of the three roles; these runs added `--prelude-window 1000`, or 4200 for the mobile one.
Every run passed its checks. Commit 3ef1663 has the reports.

| Workload | Measure | Target | Measured |
|---|---|---|---|
| `storm-full` | `heal_seconds` | 10 s | **19.7, 22.6, 20.8 s** |
| `storm-full` | `storm_p99_ms` ratio; failed payments | 2; 0 | 1.1, 1.6, **2.1**, of a quiet 56, 49 and 25 ms; none |
| `storm-full` | `restored_server_share_during_heal` | 99% | **98.5, 95.1**, 99.1% |
| `storm-full` on eight-core servers | Fix rate over that of four cores | 1.6 | **1.2**, with a heal of 16.7 s |
| `storm-100` | Heal time after serving, of 19,000 coins that include those paid during the restart | 1 s | **3.4 s** |
| `empty-disk` | `heal_seconds` of all 60 million coins; ratio | 180 s; 2 | **208 s**; **2.3** |
| `storm-full-mobile` | `heal_seconds`; `woken_heal_seconds`; ratio | 15 s; 20 s; 2 | **23.7 s**; 9.5 s; **7.6** |
| `storm-full --transfers-per-s 12000` | `heal_seconds`; `storm_p99_ms` | 20 s; 100 ms | **39.3 s**; **105 ms** |
| `one-coin` | Rate with a p99 under 100 ms | 40,000 a second | **20,000**, at 36 ms. At 32,000 the p99 was 12.5 s. |
| `storm-full` | Memory; disk of a server | 4 GB; 4 GB | 3.7 GB; 2.8 GB |

The quiet p99 of the first two storms is twice the usual one, which lowers their ratios. The rows of other workloads have one run each, with lower [queueing limits](../docs/protocol.md) than 3ef1663's.
The wallet machines were saturated for 0.7 s of the second storm, 13 s of `storm-full-mobile`, 3 s of `empty-disk` and of the run at 12,000, and 10 s of `one-coin` at 32,000.
The storm's rate stops at about 110,000 fixes a second with cores to spare; [the journal](storm-credits.md) has the profiles.

The restored server is the only resource that every repair shares. Whatever the protocol, such a machine carries about 200 MB/s, 22,000 datagram exchanges a second
and 500 syncs a second. The storm's 1.4 million fixes would take 64 s as datagrams, which is why [relays](../docs/protocol.md) batch them.

## One 32-core machine

All 25 servers and all wallets share one virtual machine with 32 AMD EPYC cores, 126 GiB and one disk, so repairs compete with payments for the same cores.

    go build -o bin/ ./cmd/lodestone ./cmd/lodestone-bench
    bin/lodestone-bench run --workload workloads/NAME.json --report reports/NAME.json

| Workload | Measure | Target | Measured |
|---|---|---|---|
| `settle-lossy` | `settle_seconds` | 6 s | 5.5, 5.2, 4.5 s |
| `settle-merchant` | `settle_seconds` | 2 s | **4.2, 2.8**, 1.8 s |
| `settle-wake` | `settle_seconds` | 15 s | 9.5, 9.5, 9.5 s |
| `settle-partition` | `settle_seconds`; ratio with 14 servers | 5.2 s; 4 | 3.1, 3.2, 3.4 s; **4.5, 5.4**, 3.9 |
| `settle-no-quorum` | `settle_seconds`; `stalled_payment_seconds` | 5.2 s; 2 s | 2.7, 2.6, 2.9 s; **2.4, 3.6, 2.4 s** |
| `settle-reboot` | `repair_requests` | 15,000 | Not measured |
| `backlog` | `settle_seconds`; expired tickets | 6 s; 5% | 2.9, 2.9, 3.7 s; 1.0, 0.8, 0.7% |
| `wipe-tenth` | `settle_seconds`; expired tickets; ratio | 20 s; 0.1%; 2 | **27.0, 29.5, 27.0 s**; 0.003%; **4.4, 4.5, 3.8** |
| `storm-tenth` | `settle_seconds`; ratio | 3 s; 2 | **8.8, 3.9, 3.8 s**; **4.4, 5.0, 5.5** |

The host was contended in `settle-merchant` and the first `storm-tenth`. The wallet processes were saturated in `settle-partition`, the first two runs of `settle-merchant` and `settle-no-quorum`, and the first `settle-lossy`.
[The journal](repair-comparison.md) has each run's commit, and wire version 1 beside it.

Any other workload with up to 250,000 fractured coins should settle in 4 s plus 20 times its round trip and jitter, and 8 s more after wallets wake or restart.
Of 30 [generated](../docs/benchmark.md) workloads that no tuning had seen (`lodestone-bench generate --seed N`, 7001 to 7030, one run each, beside other tests on six cores), all passed their checks and 28 met that target.
Seeds 7007 and 7030 took 7.0 s against 4.6, and 7.1 s against 5.8, with saturated wallet processes. From 2 s after the last fault, payment p99 was within twice its quiet value in 29; in seed 7019 it was 8.5 times.

## Restore

    go test ./test -v -run 'RestoreDownloads|UnlabeledSeed' -restore-coins 15000000
    go test ./internal/server/scan -run NONE -bench 'Scan$' -scan-coins 60000000

A seed with 30 coins is restored from 25 server processes over loopback. Bytes are the frames in both directions, without TCP and IP headers.
The 32-core AMD EPYC virtual machine ran unrelated work at a load average of 170 to 270, so the times are noisy.

| Seed | Coins in the fleet | Seconds | Bytes |
|---|---|---|---|
| current | 150,000 | 0.12, 0.09, 0.11 | 34,000 |
| current | 15 million | 0.21, 0.23, 0.19 | 64,000 |
| from wire version 1, every coin unlabeled | 15 million | 11.5, 11.6, 12.0; in another run 5.4, 12.4, 44.8 | 109 million |

One server scans 60 million coins in 0.39, 0.35 and 0.43 s on one core. A fleet of that size did not fit the machine; extrapolated, a current seed
needs about 1 s and 0.15 MB against the target of 10 s and 1 MB, and an old one 50 s and 440 MB. The servers' [rate limit](../docs/protocol.md) admits
about one restore of that size every 2 s.

## Slow links and misbehaving wallets

    go test ./test -v -run LargePaymentOverASlowLink
    go test ./test -run NONE -bench Slowdown -benchtime 1x

The 32-core AMD EPYC virtual machine ran unrelated work at a load average of 80 to 330, so the times are noisy.

Behind a router that limits each direction to 1 Mbit/s, a payment of 1,000 coins is saved in 26.8, 27.0 and 32.3 s. It sends 3.2 MB, which take 26 s at that rate.

The table has the median milliseconds of 21 repairs of 8 coins and of 84 payments of one, without and with the misbehaving wallet, in three alternations.
The target is at most twice as long, which the datagram flood missed while the machine was busiest. A median hides the one repair in 25 whose relay is the loaded server.

| Misbehavior | Repair | Payment |
|---|---|---|
| 1,000 grant requests a second without a coin | 11.0, 8.7 | 5.6, 4.8 |
| Grants for 1,100 coins, accepted at every server and never used | 12.5, 19.8 | 5.5, 6.1 |
| 10,000 datagrams a second to one server | 16.1, **33.1** | 6.8, 8.9 |
| 60 connections that never read | 17.9, 17.3 | 7.1, 6.2 |
| 200 checks a second of 1,024 coins at a future generation | 6.6, 6.7 | 3.6, 3.8 |

## Real faults

`external-faults` ran with [faults from outside](../docs/benchmark.md) on 25 server and 8 wallet VMs of 4 cores (AMD EPYC), once.
Every check passed. The wallet processes were saturated for 7 s, and the times are accurate to about 0.5 s.

| Fault | From 13 servers serving until the last stalled payment is saved, s | From all 25 serving until no coin is fractured, s |
|---|---|---|
| 13 servers partitioned for 10 s | 2.8 | 5 |
| Power cut to all 25, twice | 4.2, 3.4 | 24, 24 |

The target for the first column is 3 s. [The journal](real-faults.md) has disk, clock and restart faults, and a replaced machine.
