# Pacing the catch-up

## The question

In `storm-tenth` the payments' p99 is 42 to 119 ms against a quiet 8, and [the first second decides it](gateway.md#what-the-pacer-holds). Does pacing the catch-up or the load bring it within twice the quiet one?
On 14 cores the quiet load already takes 8, so the answer needs one idle machine of 32 cores.

## Answer

**No. The paced repairs decide the p99, and pacing the catch-up only delays serving.** It was not kept; `catch-up-experiments.patch` on commit cf78631 has it.

One VM of 32 cores restored 12 servers of `storm-tenth` in turn, 6 s apart, and the server's index chose the variant. Each row pools the 3,000 payments of the 2.5 s after three restores.
Their p96 is the p99 of a 10 s window with one restore. The second before a restore had a p99 of 10 to 14 ms. The run skipped the audit.

| Variant | Serves after, s | Median, ms | p90, ms | p96, ms |
|---|---|---|---|---|
| **No pacing** | 0.32 to 0.37 | 10.2 | 24 | 32 |
| 6,000 blocks a second | 0.42 to 0.50 | 9.4 | 24 | 31 |
| 3,000 | 0.66 to 0.78 | 11.9 | 24 | 30 |
| 3,000, and one thread for the load | 0.67 to 0.73 | 11.4 | 23 | 27 |

Without pacing, the catch-up's 300 ms have medians of 9 to 19 ms. The next 1.0 to 1.4 s, with repairs only, have medians of 8 to 33 ms, which is the [pacer's set point](gateway.md#what-the-pacer-holds).
At full size, 3,000 blocks a second would also take 4.9 s. The heal times of this run show nothing, because each restore fractured the same coins again before the wallets had their results.

## The catch-up alone

On 14 cores, 16 restores with almost no repairs took the variants in turn, under 150 payments a second. The quiet median was 4 to 5 ms.

| Blocks a second | Median in the first 100 ms, ms | In the second | Serves after, s |
|---|---|---|---|
| No limit | 13 to 15 | 12 to 19 | 0.29 to 0.35 |
| 6,000 | 8 to 21 | 5 to 19 | 0.38 to 0.44 |
| 3,000 | 7 to 15 | 4 to 29 | 0.63 to 0.70 |
| 1,500 | 12 to 16 | 5 to 12 | 1.11 to 1.15 |

The first 100 ms hold the process start and the load, and no limit changes them. At 400 payments a second, a peer that called `sched_yield` every four blocks gained nothing either.
Two of three traced restores there also had payments of over 100 ms, after the catch-up had ended: syncs of the shared disk then took 70 to 110 ms while the cores idled.
Such stalls may explain the earlier 119 ms.
