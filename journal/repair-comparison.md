# The new repair protocol beside the released one

The new protocol settles 1.8 to 12 times sooner on six of the seven workloads measured. On `storm-tenth` it gains 0.3 s in two runs and is slower in the third, which ran on a contended host. All 38 runs passed every check, with no failed payment. It misses the settle targets of `wipe-tenth` and `storm-tenth`, the payment p99 limits of those two and of `settle-partition`, and the stalled-payment limit of `settle-no-quorum`.

Four `settle-*` workloads have two alternating runs on the new side instead of three. [Later runs](#later-runs) adds a third, and `settle-merchant`. `settle-reboot` has no result.

Two things limit the figures:

- The host was contended during run 1 of `storm-tenth` and the `settle-*` workloads, on both sides. The virtual CPUs waited about 2,100 s for the host in each side's pass over the five workloads, against 8 to 86 s in every other pass. Those runs are kept. The raised quiet p99 shows which were hit, and their p99 ratios mean little.
- `wallets_were_limit` is set in every new run of `settle-partition` and `settle-no-quorum`, and in every old run of `wipe-tenth`. Those times may describe the wallet processes rather than the servers.

## Method

    go build -o bin/lodestone-bench ./cmd/lodestone-bench
    bin/lodestone-bench run --workload workloads/NAME.json --report report.json --output-dir output

- **Machine.** One otherwise idle virtual machine with 32 AMD EPYC cores and 126 GiB, on a shared host; Go 1.26.8. Servers and wallets share it. Each of the two new commits below was measured on a fresh machine, beside the old side.
- **Old** is the repair protocol of release 5d13407 with a runner that reports `settle_seconds`: `git checkout 7f0a157 && git cherry-pick dbafd91`.
- **New** is 1e623cb for `backlog` and `wipe-tenth`, and 5433050 for the other workloads. Later commits were not measured here.
- The sides alternated, old first, without a warm-up. The workload files are unmodified and identical on both sides. No run was repeated or discarded.
- **The runners differ.** Only the new one gives each wallet its own TCP connections, evicts a restored server's files from the page cache (3890a7d), and uses the merged checker with invalid-fix probes (1a510c8). A pass on the old side is therefore the weaker statement.
- Payment p99 is limited to twice the quiet p99 through a restore (`storm_p99_ms`), and from 2 s after any other fault (`settle_p99_ms`).
- [The benchmark manual](../docs/benchmark.md) defines the fields. A dash is a field without a value. In `backlog`, the heal times include the 40 s pause.

## Targets

| Workload | Figure | Old, by run | New, by run | At most | Result |
|---|---|---|---|---|---|
| `settle-lossy` | `settle_seconds` | 26.29 / 27.98 / 25.57 | 5.49 / 5.22 | 6 | met |
| `settle-lossy` | `storm_p99_ms` / `quiet_p99_ms` | 1.21 / 1.13 / 1.19 | 1.00 / 1.05 | 2 | met |
| `settle-wake` | `settle_seconds` | 16.99 / 19.36 / 20.59 | 9.54 / 9.49 | 15 | met |
| `settle-wake` | `storm_p99_ms` / `quiet_p99_ms` | 2.39 / 1.02 / 1.01 | 1.08 / 1.03 | 2 | met |
| `settle-partition` | `settle_seconds` | 34.02 / 31.03 / 30.95 | 3.05 / 3.21 | 5.2 | met |
| `settle-partition` | `storm_p99_ms` / `quiet_p99_ms` | 4.57 / 9.13 / 9.46 | 4.53 / 5.41 | 4 | **missed** in 2 of 2, by 0.53 / 1.41 |
| `settle-partition` | `settle_p99_ms` / `quiet_p99_ms` | 2.17 / 2.21 / 2.28 | 0.98 / 1.01 | 2 | met |
| `settle-no-quorum` | `settle_seconds` | 31.21 / 31.60 / 31.92 | 2.71 / 2.63 | 5.2 | met |
| `settle-no-quorum` | `stalled_payment_seconds` | 7.59 / 8.19 / 7.44 | 2.37 / 3.57 | 2 | **missed** in 2 of 2, by 0.37 / 1.57 |
| `settle-no-quorum` | `settle_p99_ms` / `quiet_p99_ms` | 1.30 / 1.02 / 0.98 | 1.01 / 1.04 | 2 | met |
| `backlog` | `settle_seconds` | 25.34 / 25.37 / 25.13 | 2.91 / 2.90 / 3.70 | 6 | met |
| `backlog` | tickets expired, % | 26.4 / 21 / 17 | 0.99 / 0.797 / 0.716 | 5 | met |
| `backlog` | `storm_p99_ms` / `quiet_p99_ms` | 1.35 / 1.13 / 1.25 | 1.36 / 1.44 / 1.25 | 2 | met |
| `wipe-tenth` | `settle_seconds` | 186.35 / 183.32 / 181.24 | 26.95 / 29.48 / 26.98 | 20 | **missed** in 3 of 3, by 6.95 / 9.48 / 6.98 |
| `wipe-tenth` | tickets expired, % | 15.7 / 15.2 / 15 | 0.00276 / 0.00299 / 0.00273 | 0.1 | met |
| `wipe-tenth` | `settle_p99_ms` / `quiet_p99_ms` | 5.71 / 4.25 / 4.26 | 4.39 / 4.50 / 3.80 | 2 | **missed** in 3 of 3, by 2.39 / 2.50 / 1.80 |
| `storm-tenth` | `settle_seconds` | 4.14 / 4.14 / 4.14 | 8.79 / 3.85 / 3.78 | 3 | **missed** in 3 of 3, by 5.79 / 0.85 / 0.78 |
| `storm-tenth` | `storm_p99_ms` / `quiet_p99_ms` | 5.81 / 4.73 / 4.96 | 4.45 / 5.04 / 5.47 | 2 | **missed** in 3 of 3, by 2.45 / 3.04 / 3.47 |

## Times, in seconds, and checks

| Workload | Run | Exit code | Violations | Lost | Unhealed | Fractured | Settle | Heal | Heal p99 | Serving | Other fractures | Their longest | Wallets were the limit |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `settle-lossy` | old 1 | 0 | 0 | 0 | 0 | 54,028 | 26.29 | 26.29 | 6.39 | 0.41 | 9,749 | 31.39 | no |
| `settle-lossy` | old 2 | 0 | 0 | 0 | 0 | 53,793 | 27.98 | 27.98 | 6.28 | 0.4 | 9,760 | 31.94 | no |
| `settle-lossy` | old 3 | 0 | 0 | 0 | 0 | 53,788 | 25.57 | 25.57 | 6.58 | 0.42 | 9,356 | 31.92 | no |
| `settle-lossy` | new 1 | 0 | 0 | 0 | 0 | 54,872 | 5.49 | 5.49 | 3.8 | 0.62 | 5,772 | 4.41 | yes |
| `settle-lossy` | new 2 | 0 | 0 | 0 | 0 | 53,847 | 5.22 | 5.22 | 2.84 | 0.43 | 5,482 | 3.88 | no |
| `settle-wake` | old 1 | 0 | 0 | 0 | 0 | 49,526 | 16.99 | 24.96 | 8.48 | 0.59 | 4,303 | 28.77 | yes |
| `settle-wake` | old 2 | 0 | 0 | 0 | 0 | 49,376 | 19.36 | 27.33 | 5.97 | 0.53 | 3,476 | 27.5 | no |
| `settle-wake` | old 3 | 0 | 0 | 0 | 0 | 49,426 | 20.59 | 28.55 | 6.64 | 0.53 | 3,033 | 28.0 | no |
| `settle-wake` | new 1 | 0 | 0 | 0 | 0 | 49,381 | 9.54 | 4.27 | 3.14 | 0.55 | 469 | 3.53 | no |
| `settle-wake` | new 2 | 0 | 0 | 0 | 0 | 49,387 | 9.49 | 4.66 | 2.97 | 0.55 | 445 | 3.3 | no |
| `settle-partition` | old 1 | 0 | 0 | 0 | 0 | 12,636 | 34.02 | - | - | - | 1,374 | 37.02 | yes |
| `settle-partition` | old 2 | 0 | 0 | 0 | 0 | 12,490 | 31.03 | - | - | - | 728 | 25.54 | no |
| `settle-partition` | old 3 | 0 | 0 | 0 | 0 | 12,702 | 30.95 | - | - | - | 779 | 23.93 | no |
| `settle-partition` | new 1 | 0 | 0 | 0 | 0 | 11,866 | 3.05 | - | - | - | 360 | 1.85 | yes |
| `settle-partition` | new 2 | 0 | 0 | 0 | 0 | 11,665 | 3.21 | - | - | - | 484 | 4.94 | yes |
| `settle-no-quorum` | old 1 | 0 | 0 | 0 | 0 | 1,496 | 31.21 | - | - | - | 1,391 | 30.47 | yes |
| `settle-no-quorum` | old 2 | 0 | 0 | 0 | 0 | 1,327 | 31.6 | - | - | - | 1,356 | 31.14 | no |
| `settle-no-quorum` | old 3 | 0 | 0 | 0 | 0 | 1,268 | 31.92 | - | - | - | 1,209 | 30.19 | no |
| `settle-no-quorum` | new 1 | 0 | 0 | 0 | 0 | 858 | 2.71 | - | - | - | 529 | 2.01 | yes |
| `settle-no-quorum` | new 2 | 0 | 0 | 0 | 0 | 796 | 2.63 | - | - | - | 577 | 1.88 | yes |
| `backlog` | old 1 | 0 | 0 | 0 | 0 | 74,757 | 25.34 | 71.32 | 67.33 | 2.49 | 0 | - | no |
| `backlog` | old 2 | 0 | 0 | 0 | 0 | 74,743 | 25.37 | 71.34 | 64.1 | 2.51 | 14 | 0.78 | no |
| `backlog` | old 3 | 0 | 0 | 0 | 0 | 74,742 | 25.13 | 71.11 | 65.02 | 2.5 | 0 | - | no |
| `backlog` | new 1 | 0 | 0 | 0 | 0 | 74,460 | 2.91 | 48.88 | 48.07 | 1.74 | 0 | - | no |
| `backlog` | new 2 | 0 | 0 | 0 | 0 | 74,466 | 2.9 | 48.86 | 48.05 | 1.71 | 0 | - | no |
| `backlog` | new 3 | 0 | 0 | 0 | 0 | 74,441 | 3.7 | 49.66 | 48.45 | 1.74 | 0 | - | no |
| `wipe-tenth` | old 1 | 0 | 0 | 0 | 0 | 6,000,000 | 186.35 | 186.35 | 172.64 | 1.08 | 158 | 153.78 | yes |
| `wipe-tenth` | old 2 | 0 | 0 | 0 | 0 | 6,000,000 | 183.32 | 183.32 | 169.86 | 0.49 | 135 | 146.58 | yes |
| `wipe-tenth` | old 3 | 0 | 0 | 0 | 0 | 6,000,000 | 181.24 | 181.24 | 169.24 | 0.57 | 174 | 147.39 | yes |
| `wipe-tenth` | new 1 | 0 | 0 | 0 | 0 | 6,000,000 | 26.95 | 26.95 | 26.63 | 0.59 | 0 | - | no |
| `wipe-tenth` | new 2 | 0 | 0 | 0 | 0 | 6,000,000 | 29.48 | 29.48 | 29.12 | 0.61 | 1 | 25.4 | no |
| `wipe-tenth` | new 3 | 0 | 0 | 0 | 0 | 6,000,000 | 26.98 | 26.98 | 26.63 | 0.58 | 0 | - | no |
| `storm-tenth` | old 1 | 0 | 0 | 0 | 0 | 235,604 | 4.14 | 4.14 | 3.39 | 0.24 | 0 | - | no |
| `storm-tenth` | old 2 | 0 | 0 | 0 | 0 | 235,602 | 4.14 | 4.14 | 3.31 | 0.23 | 0 | - | no |
| `storm-tenth` | old 3 | 0 | 0 | 0 | 0 | 235,604 | 4.14 | 4.14 | 3.18 | 0.24 | 0 | - | no |
| `storm-tenth` | new 1 | 0 | 0 | 0 | 0 | 235,831 | 8.79 | 8.79 | 8.61 | 0.65 | 0 | - | no |
| `storm-tenth` | new 2 | 0 | 0 | 0 | 0 | 235,700 | 3.85 | 3.85 | 3.66 | 0.35 | 0 | - | no |
| `storm-tenth` | new 3 | 0 | 0 | 0 | 0 | 235,714 | 3.78 | 3.78 | 3.63 | 0.36 | 0 | - | no |

## Payments and repair traffic

| Workload | Run | Quiet p99, ms | Storm p99, ms | Settle p99, ms | Stalled, s | Failed payments | Repair requests | Tickets issued | Expired | Shards |
|---|---|---|---|---|---|---|---|---|---|---|
| `settle-lossy` | old 1 | 136.27 | 165.33 | 135.57 | 0.12 | 0 | 217,673 | 162,729 | 125 | 6 |
| `settle-lossy` | old 2 | 135.31 | 152.75 | 137.29 | 0.13 | 0 | 218,756 | 162,408 | 68 | 6 |
| `settle-lossy` | old 3 | 136.54 | 161.88 | 137.62 | 0.14 | 0 | 218,544 | 162,419 | 96 | 6 |
| `settle-lossy` | new 1 | 316.92 | 317.85 | 222.14 | 0.19 | 0 | 255,971 | 228,197 | 559 | 6 |
| `settle-lossy` | new 2 | 133.94 | 140.11 | 135.26 | 0.13 | 0 | 251,443 | 225,566 | 325 | 6 |
| `settle-wake` | old 1 | 187.44 | 448.33 | 448.16 | 0.29 | 0 | 424,215 | 296,841 | 14 | 6 |
| `settle-wake` | old 2 | 186.54 | 189.38 | 187.24 | 0.17 | 0 | 420,118 | 296,479 | 0 | 6 |
| `settle-wake` | old 3 | 186.32 | 189.03 | 186.09 | 0.17 | 0 | 420,572 | 294,961 | 0 | 6 |
| `settle-wake` | new 1 | 185.69 | 199.84 | 188.46 | 0.18 | 0 | 357,659 | 309,420 | 37 | 6 |
| `settle-wake` | new 2 | 185.62 | 191.62 | 186.55 | 0.18 | 0 | 355,751 | 308,734 | 34 | 6 |
| `settle-partition` | old 1 | 185.61 | 848.26 | 402.67 | 1.53 | 0 | 721,199 | 589,524 | 0 | 5 |
| `settle-partition` | old 2 | 80.51 | 734.68 | 178.01 | 1.99 | 0 | 723,910 | 593,827 | 0 | 5 |
| `settle-partition` | old 3 | 79.83 | 754.91 | 182.38 | 1.47 | 0 | 728,735 | 602,764 | 0 | 5 |
| `settle-partition` | new 1 | 79.17 | 358.51 | 77.84 | 0.5 | 0 | 692,587 | 611,733 | 12,032 | 5 |
| `settle-partition` | new 2 | 78.41 | 424.36 | 78.91 | 0.51 | 0 | 694,995 | 610,869 | 15,621 | 5 |
| `settle-no-quorum` | old 1 | 129.57 | 10636.62 | 168.07 | 7.59 | 0 | 49,023 | 27,505 | 0 | 5 |
| `settle-no-quorum` | old 2 | 80.8 | 10496.78 | 82.39 | 8.19 | 0 | 42,412 | 22,417 | 0 | 5 |
| `settle-no-quorum` | old 3 | 79.47 | 10564.46 | 78.21 | 7.44 | 0 | 41,533 | 22,153 | 0 | 5 |
| `settle-no-quorum` | new 1 | 79.62 | 7110.05 | 80.72 | 2.37 | 0 | 24,134 | 19,055 | 179 | 5 |
| `settle-no-quorum` | new 2 | 79.71 | 6958.43 | 83.02 | 3.57 | 0 | 20,346 | 15,665 | 134 | 5 |
| `backlog` | old 1 | 6.99 | 9.43 | 9.11 | 0.0 | 0 | 213,061 | 150,383 | 39,634 | 6 |
| `backlog` | old 2 | 7.03 | 7.93 | 7.06 | 0.0 | 0 | 203,039 | 146,147 | 30,636 | 6 |
| `backlog` | old 3 | 6.77 | 8.46 | 8.05 | 0.0 | 0 | 194,518 | 142,152 | 24,226 | 6 |
| `backlog` | new 1 | 6.75 | 9.18 | 7.61 | 0 | 0 | 230,965 | 170,781 | 1,691 | 6 |
| `backlog` | new 2 | 6.43 | 9.23 | 8.52 | 0.0 | 0 | 227,605 | 170,326 | 1,358 | 6 |
| `backlog` | new 3 | 6.39 | 8.01 | 7.19 | 0.0 | 0 | 232,605 | 170,733 | 1,223 | 6 |
| `wipe-tenth` | old 1 | 7.1 | 40.57 | 40.57 | 0.0 | 0 | 7,343,733 | 3,706,536 | 582,983 | 8 |
| `wipe-tenth` | old 2 | 7.46 | 35.35 | 31.7 | 0.0 | 0 | 7,328,597 | 3,685,125 | 560,142 | 8 |
| `wipe-tenth` | old 3 | 7.88 | 41.27 | 33.53 | 0.0 | 0 | 7,281,276 | 3,685,331 | 554,044 | 8 |
| `wipe-tenth` | new 1 | 6.73 | 29.57 | 29.57 | 0.0 | 0 | 11,206,700 | 10,403,146 | 287 | 8 |
| `wipe-tenth` | new 2 | 7.94 | 35.75 | 35.75 | 0.0 | 0 | 11,208,514 | 10,402,795 | 311 | 8 |
| `wipe-tenth` | new 3 | 7.53 | 28.63 | 28.63 | 0.0 | 0 | 11,206,237 | 10,403,003 | 284 | 8 |
| `storm-tenth` | old 1 | 9.23 | 53.67 | 46.71 | 0.0 | 0 | 2,279,375 | 1,938,602 | 0 | 8 |
| `storm-tenth` | old 2 | 10.22 | 48.31 | 40.75 | 0.0 | 0 | 2,277,521 | 1,938,511 | 0 | 8 |
| `storm-tenth` | old 3 | 8.95 | 44.38 | 35.88 | 0.0 | 0 | 2,280,760 | 1,938,602 | 0 | 8 |
| `storm-tenth` | new 1 | 38.92 | 173.06 | 76.99 | 0.01 | 0 | 1,955,463 | 1,812,507 | 390 | 8 |
| `storm-tenth` | new 2 | 8.1 | 40.82 | 17.92 | 0.0 | 0 | 1,947,743 | 1,805,699 | 336 | 8 |
| `storm-tenth` | new 3 | 7.81 | 42.74 | 19.41 | 0.0 | 0 | 1,947,028 | 1,805,863 | 332 | 8 |

## Later runs

One more new run of four workloads, at 8bf9ce9, on another idle machine of the same kind and not beside the old side. All passed their checks.

| Workload | Settle, s | Quiet, storm p99, ms | Stalled, s | Repair requests |
|---|---|---|---|---|
| `settle-lossy` | 4.48 | 140.9, 152.9 | 0.15 | 249,323 |
| `settle-wake` | 9.52 | 193.8, 197.9 | 0.18 | 354,189 |
| `settle-partition` | 3.38 | 91.8, 359.2 | 0.85 | 696,820 |
| `settle-no-quorum` | 2.92 | 78.4, 6,844 | 2.39 | 24,497 |

`settle-merchant` alternated with the old side at 8bf9ce9. All six runs passed their checks. The host was contended in all but the first old run, and the wallet processes were saturated in all but that one and the last new one.

| Side | Settle, s | Quiet, storm p99, ms |
|---|---|---|
| Old | 2.88 / 3.74 / 3.20 | 95, 109 / 155, 358 / 92, 308 |
| New | 4.21 / 2.79 / 1.81 | 141, 437 / 105, 205 / 102, 128 |

`settle-reboot` followed each of them, and all six runs were stopped by a timeout of 75 s before they reported. That was probably too short for its 3 million coins; it was not traced.
