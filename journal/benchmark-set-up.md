# The benchmark's set-up time

A full-size run spent six of its eight minutes on set-up and audit: 66 s seeding, 145 s in the prelude and 97 s in the audit, on 28 wallet machines.

## Result

`storm-tenth` on four cores, one run each, in seconds. The old build is 68c348d. The new one also has the voting with locks.

| Phase | Before | After |
|---|---|---|
| Seed | 48.3 | 25.2 |
| Serve | 17.6 | 9.6 |
| Prelude | 198.1 | 19.5 |
| Ready | 54.0 | 59.9 |
| Audit | 62.6 | 27.1 |
| Total | 381 | 141 |

A quarter of that size, three alternating runs on the same cores, before the last change in the list below:

| Phase | Before | After |
|---|---|---|
| Seed | 8.5, 8.1, 7.6 | 6.5, 6.6, 6.6 |
| Prelude | 22.8, 48.1, 18.3 | 6.6, 7.2, 5.4 |
| Ready | 12.5, 14.7, 10.9 | 37.3, 32.9, 33.0 |
| Audit | 16.3, 15.3, 13.2 | 9.4, 9.0, 8.1 |
| Total, with serve | 63, 89, 53 | 62, 59, 56 |

So the seed's gain is about a fifth, and the rest of it in the first table is noise. **Small runs gain nothing**, because the wallets' 25 s of starts no longer overlap the prelude.
On 32 cores a tenth-size run now takes 42 to 47 s beside its load, 26 s of them for those starts. No full-size run was made.

## Changes

- **The prelude casts ballots in bulk.** Real wallets paid one at a time, with 25 sealed frames and a check of the claim for each coin, beside the polls of all the others.
  The shard now draws the same payments, votes for up to 1,024 coins in one request, and stores the outcomes in closed wallets. That is 48,000 to 73,000 changes a second on 32 cores.
  The servers' history is real. The checker loses the votes of those saves, and instead holds all 25 servers to each new record. Sleeping wallets also leave no subscriptions from the prelude.
- **The audit judges equal reports once.** The checker took 19% of its profile. The wallets are also silent meanwhile. The two were not measured apart.
- **Seeding derives each AN once**, not twice, and the roles exchange 16 bytes of each tag, not 24. The second was not timed.
- **A wallet polls at its first start**, which the shard already spreads. That saves up to 8 s.

## Not done

- Hosts still make their prelude through HTTP, at 3,700 changes a second: 63 s for `hosted-tenth`. Writing their history into the store would tie the benchmark to the operations' format.
- SHA-256 is 64% of the seeding, and each server still sends 27 bytes for each coin in the audit. An audit by digests would be the product judging itself.
- On four cores most of `ready` maps the heap that the load grows into. Without that, page faults and collections would count in the latencies.

## The same workloads before and after

Generated seeds 77101 to 77110 ran once each on 16 cores, and `merchant-contested` three times on 32, at 4fc1787 and at a1d6baf9. Every run passed its checks, and no payment failed.
The counts of fractured coins agree within 9%, so the bulk prelude leaves the same storm. The builds also differ in their voting.

| Workload | Target, s | Settled at 4fc1787, s | At a1d6baf9, s |
|---|---|---|---|
| 77101 | 4.2 | **7.69** | **7.16** |
| 77102 | 10.2 | 7.84 | 7.86 |
| 77103 | 4.3 | 2.35 | 2.35 |
| 77104 | 4.2 | 0.85 | 2.05 |
| 77105, which overloads the 16 cores | 5.4 | **34.79** | **17.91** |
| 77106 | 5.2 | **6.20** | **6.88** |
| 77107 | 12.4 | 2.06 | 3.62 |
| 77108 | 11.2 | 6.90 | 6.87 |
| 77109 | 4.0 | 0.87 | 0.80 |
| 77110 | 4.1 | 2.51 | 2.04 |
| `merchant-contested` | 6.2 | 5.35, 3.48, 3.60 | 3.27, 6.19, 3.83 |

These small runs took a fifth longer in all than before, because their wallets now start over a full 25 s.
