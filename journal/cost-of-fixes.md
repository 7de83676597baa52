# What the fixes cost in time

`lodestone-bench run --workload workloads/storm-tenth.json` ran alternately at 23ae138 and bfd8ecc, on one virtual machine with 32 AMD EPYC cores. Every run passed its checks.

| Commit | `settle_seconds` | Quiet p99, ms | Storm p99, ms | CPU time, s | Wait for the host's CPUs, s |
|---|---|---|---|---|---|
| 23ae138 | 4.4, 3.7, 2.6 | 44, 14, 8 | 166, 106, 53 | 2,188, 1,964, 1,874 | 1,034, 299, 41 |
| bfd8ecc | 3.2, 2.5, 2.4 | 15, 9, 114 | 94, 62, 58 | 1,960, 1,907, 1,865 | 260, 55, 10 |

The host grew quieter during the series, which favors the second commit, so the figures show no cost and no gain. The quiet p99 of 114 ms was not traced.
The simulated wallets have no database, so the fixes of the wallet's storage are not measured here.
