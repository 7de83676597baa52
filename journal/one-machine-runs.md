# One-machine runs of the final code

[Performance](../docs/performance.md#one-32-core-machine) has the runs of commit a7b22c52. These are the comparisons that preceded them, each on a fresh 32-core AMD EPYC VM.
No run found a violation or failed a payment. Only the searches had the final audit.

## The allowance follows the installer's queue

`storm-tenth` had 25 s of load, and `wipe-tenth` 35 s. The commits ran alternately. The heal times do not differ by more than the noise, and the withheld CPU time may explain the shares.

| Workload | Commit | Healed, s | Quiet p99, ms | Storm p99, ms | Share, % | Withheld, % |
|---|---|---|---|---|---|---|
| `storm-tenth` | 242af0de | 1.98, 1.55 | 19, 12 | 55, 44 | 88.9, 96.2 | 15, 5 |
| `storm-tenth` | 3e54a528 | 1.30, 1.60 | 8, 9 | 36, 48 | 100, 100 | 1, 3 |
| `wipe-tenth` | 242af0de | 8.29 | 8 | 66 | 99.3 | 0.1 |
| `wipe-tenth` | 3e54a528 | 8.50 | 8 | 56 | 99.2 | 0.1 |

The machine matters more than most changes. `wipe-tenth` took 12.2 s [on another VM](earlier-one-machine-figures.md), with nearly the code of 242af0de.

## Above saturation

An earlier run completed only 5,900 of 28,000 changes a second, with 27% of the CPU time withheld. With under 3% withheld, commit 242af0de did not repeat that in 15 s of `peak`.

| Offered a second | Completed a second | p99, ms | Temporary fractures |
|---|---|---|---|
| 28,000 | 27,050 | 1,188 | 6,687 |
| 32,000 | 31,200 | 1,066 | 6,882 |
| 36,000 | 34,300 | 1,354 | 45,001 |
| 48,000 | 33,860, and 14,200 in the worst second | 12,680 | 268,516 |

The first three kept a p99 under 100 ms for six seconds. That led to [the work that needed no admission](work-without-admission.md).

## The search beside etcd

etcd and the first form of that change ran in turn on one VM, with under 3% withheld. That form is commit 0d80939f before its rebase. Each cell is the p99 in ms, and bold ones exceed the limit of 1 s.

| Changes a second | Search 1 | Search 2 | Search 3 |
|---|---|---|---|
| etcd, 16,000 | | 204 | |
| etcd, 20,000 | 907 | **1,437** | 402 |
| etcd, 24,000 | **2,370** | | **2,713** |
| Lodestone, 28,000 | 57 | 60 | |
| Lodestone, 32,000 | **1,182** | **1,053** | 982 |
| Lodestone, 36,000 | | | **1,029** |

The medians are 28,000 and 20,000, a ratio of 1.4. etcd never completed more than 20,900 a second.

**Wrong guess: that a setting of the benchmark holds the rate down.** Commit 0ad2548b ran once with each setting at 36,000, and none brought p99 under 1 s.

| Setting | Completed a second | p99, ms | Withheld, % |
|---|---|---|---|
| `--server-threads 1`, the first run on its VM | 32,540 | 2,641 | 0.5 |
| + `--server-niceness 0` | 29,720 | 5,059 | 23 |
| + `--shards 16` | 24,450 | 15,160 | 10 |
| + `--shard-threads 8` | 32,020 | 2,820 | 3 |
| + `GOGC=800` | 35,270 | 1,129 | 0.5 |
| `--server-threads 2` | 34,050 | 1,554 | 0.6 |

The wallets use more CPU time than the servers: about 225 s against 165, of the machine's 480. Their profile at 40,000 is flat, with 23% in system calls and about a fifth in SHA-256.

## Two suspected regressions

The search of commit a7b22c52 gave only 20,000 a second, and `settle-partition` had a p99 of 2.2 s on 14 servers. Both then ran alternately with 242af0de, on a VM with much of its CPU time withheld.

| Workload | Measure | 242af0de | a7b22c52 | Withheld, % |
|---|---|---|---|---|
| `peak` at 32,000 | Completed a second; p99, ms | 24,451; 11,953 | 30,768; 1,283 | 10 in both |
| `settle-partition`, with 20 s of load | p99 on 14 servers, ms | 2,398, 2,454 | 2,417, 2,591 | 22 to 30 |

That one pair shows no regression of the rate. Near saturation p99 is close to the limit of 1 s over a wide range of rates, so a search's result varies by several steps.
The partition's p99 had [an older cause](bugs/lost-ballot-on-14-servers.md).
