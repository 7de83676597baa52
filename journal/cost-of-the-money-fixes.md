# What the fixes after v0.5.0 cost

Each workload ran alternately at v0.5.0 and at the named commit, on a machine of 32 cores that ran nothing else. Every run passed its audit, with no violation and no failed payment.

| Workload | Commit | Heal at v0.5.0, s | Heal after, s | Storm p99 at v0.5.0, ms | After, ms |
|---|---|---|---|---|---|
| `storm-tenth` | 3f83ce11 | 1.47, 1.33, 1.21 | 1.18, 1.26, 1.19 | 45, 32, 32 | 29, 31, 64 |
| `hosted-tenth` | 68b56d9d | 1.10, 0.88, 0.85 | 0.90, 0.82, 0.85 | 26, 20, 19 | 20, 18, 15 |

The host's quiet p99 rose from 11.5–12.8 ms to 12.5–14.5 ms, and its median by about 0.3 ms. The cause is not traced; each of its commits now also writes a witness.

## Twelve new generated workloads

Seeds 771000 to 771011 ran once at v0.5.0 and once at 4a15d390, on 16 cores each. All passed their checks. These missed their settle time:

| Seed | Target, s | v0.5.0, s | After, s |
|---|---|---|---|
| 771002 | 7.1 | 8.6 | 7.0 |
| 771007 | 13.7 | 7.7 | 27.6 |
| 771008 | 11.2 | 21.0 | 21.4 |

Seed 771007 looked like a regression, so it ran five more times at each commit, on 14 cores. Both took 7.6 to 8.1 s four times, and 26.5 s or 26.6 s once.
That fits a coin that waits for the next poll. Neither it nor 771008 is traced.

## A test that passes by luck

`TestStormGetsAShareOfASaturatedTarget` is deterministic, but any change of a storm's traffic can fail it. On unchanged code, 3 of 4 neighbouring wallet counts and 3 of 8 seeds missed its limits, with heals of up to 24 s and a p99 of up to 1.3 s.
Its limits and seed are unchanged. The weakness is real, and not fixed.
