# What the fixes cost in time

`lodestone-bench run --workload workloads/NAME.json` ran alternately at 23ae138 and a later commit, on a virtual machine with 32 AMD EPYC cores. Each pair of rows is one series. Every run passed its checks.

| `storm-tenth` | `settle_seconds` | Quiet p99, ms | Storm p99, ms | CPU time, s | Wait for the host's CPUs, s |
|---|---|---|---|---|---|
| 23ae138 | 4.4, 3.7, 2.6 | 44, 14, 8 | 166, 106, 53 | 2,188, 1,964, 1,874 | 1,034, 299, 41 |
| bfd8ecc | 3.2, 2.5, 2.4 | 15, 9, 114 | 94, 62, 58 | 1,960, 1,907, 1,865 | 260, 55, 10 |
| 23ae138 | 2.5, 2.3, 2.3 | 8, 8, 8 | 54, 59, 41 | 2,139, 1,821, 1,802 | 41, 11, 4 |
| 601cee8 | 2.4, 2.2, 2.3 | 8, 8, 67 | 43, 58, 41 | 1,860, 1,819, 1,868 | 8, 4, 21 |
| 23ae138 | 2.5, 2.2, 2.1 | 17, 8, 7 | 48, 50, 41 | 2,150, 1,795, 1,720 | 327, 10, 2 |
| 703385a | 2.2, 2.2, 2.2 | 10, 8, 29 | 47, 56, 46 | 1,833, 1,771, 1,780 | 18, 4, 3 |

| `peak`, at its 4,000 changes a second | p50, ms | p99, ms | CPU time, s | Wait for the host's CPUs, s |
|---|---|---|---|---|
| 23ae138 | 11.2, 10.0, 9.4 | 21, 20, 19 | 1,602, 1,316, 1,336 | 80, 15, 14 |
| 83a4ec8 | 9.2, 9.6, 7.1 | 17, 17, 13 | 1,264, 1,332, 1,236 | 17, 8, 2 |
| 23ae138 | not recorded | 20, 19, 15 | 1,519, 1,288, 1,175 | 80, 34, 13 |
| d3306fa | not recorded | 28, 17, 13 | 1,297, 1,220, 1,136 | 109, 20, 3 |
| 23ae138 | 7.8, 9.3, 8.6 | 13, 23, 17 | 1,414, 1,201, 1,180 | 4, 55, 20 |
| 703385a | 10.7, 7.8, 9.3 | 36, 15, 65 | 1,207, 1,163, 1,164 | 81, 13, 27 |
| 703385a, run first | 9.0, 8.0, 8.5, 8.5 | 25, 14, 18, 26 | 1,489, 1,188, 1,167, 1,201 | 24, 6, 8, 19 |
| 23ae138 | 7.9, 7.8, 7.9, 7.8 | 16, 18, 16, 15 | 1,164, 1,198, 1,158, 1,171 | 7, 4, 6, 8 |

The host mostly grew quieter during a series, which favors the second commit. 703385a has the round's last change of product code; the last series reversed the order, because its first one had two high values.

- **Heal time** shows no cost.
- **`peak` may be slower.** Over its seven runs, 703385a has a median p50 of 8.5 ms against 7.9, and a median p99 of 25 ms against 16. It also waited longer for the host's CPUs, so the cause is not shown.
- The quiet p99 values of 114, 67 and 29 ms were not traced. All are from the newer code, in 3 of its 9 runs of `storm-tenth`; 23ae138 had one of 44 ms, on a contended host.

The search for the highest sustained rate was not repeated. The simulated wallets have no database, so the fixes of the wallet's storage are not measured here.
