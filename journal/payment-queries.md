# Queries that multiplied a payment load

The target is twice the sustained rate of a 25-member etcd on one 32-core machine. Wire version 1 sustained 44,000 changes a second. At 2c5d9ef, 36,000 had a p99 of 13 s.

## Cause

**Wrong guess: that admission was the regression.** With it disabled, 40,000 a second had not healed 40 s after the load. Half of the servers' time went to peers' messages about votes, mostly queries.
Counting each query's cause on six cores showed three loops:

| Loop | Change |
|---|---|
| A peer was silent after 100 ms, so one stall made all of them silent. Each ballot then waited for a query of 24 peers: 4,852 coins at one server in 1.4 s. | A peer is silent only when it lags behind a quorum. The count fell to 283 in a whole run. |
| Every voter queried each vote that remained for 1 s: 19,700 of 83,000 coins at one server. | A server keeps a certificate that overtakes its ballot, coordinators repeat proposals, and an overload limits background queries. The count fell to about 4,400. The first of these was already in the run with 19,700. |
| The admitted rate fell for as long as a queue drained, from 3,300 payments a second to 500. | It stays above 60% of the recently served rate. A payment with 3 votes needs no admission, instead of one with 8. |

## Six cores

Servers and wallets shared six cores of a machine whose other cores were busy, with 30,000 wallets and no final audit. Its speed varied by more than most single changes gain.

| Workload | Measure | Before | After |
|---|---|---|---|
| `peak` at 7,000 a second, alternating | Changes a second | 4,719, 5,606, 4,943 | 5,825, 5,926, 5,902 |
| | p99, s | 9.9, 6.5, 10.0 | 4.3, 2.7, 4.3 |
| `one-coin`, a step to 8,000 a second, one run | Payments a second; p99, s | 634; 28 | 4,063; 9.4 |

Minutes earlier the new code served only 2,418 of 3,000 and 2,527 of 4,000. So the capacity is not known well enough to show the target of 90% goodput.

Each change was also added in turn, with one run of `peak` at 12,000 a second. These differences are within the noise:

| Variant | Changes a second | p99, s | Temporary fractures |
|---|---|---|---|
| Before | 8,188 | 8.6 | 12,686 |
| Silence relative to a quorum | 6,767 | 11.9 | 18,488 |
| + kept certificates | 8,247 | 9.6 | 15,569 |
| + repeated proposals and limited queries | 8,789 | 6.6 | 17,522 |
| + the rate's floor, and admission by 3 votes | 6,609 | 9.2 | 45,758 |
| da187d5 | 7,569 | 8.6 | 29,321 |

The fifth row's change raised the fractures in an earlier run too. Its two parts were not measured apart, and one of them may do harm.

## Beside etcd

da187d5 and etcd ran in turn on one 32-core AMD EPYC VM. Each cell is the p99 in ms, and bold ones exceed the limit of 1 s.

| Changes a second | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| etcd, 16,000 | | 114 | 289 |
| etcd, 20,000 | 696 | **1,715** | **1,400** |
| etcd, 24,000 | **3,141** | | |
| Lodestone, 24,000 | 128 | 105 | 99 |
| Lodestone, 28,000 | **1,410** | **1,194** | 870 |
| Lodestone, 32,000 | **1,527** | | **1,237** |
| Lodestone, 36,000 | **15,009** | | |
| CPU seconds that the host withheld: etcd; Lodestone | 13; 292 | 39; 20 | 67; 98 |

**The ratio of the medians is 1.5, so the target is missed.** At 32,000 Lodestone saved 31,000 a second with a median of 82 to 206 ms; etcd never saved more than 20,000.
No run shows that the changes raised the sustained rate: the old code ran only at 36,000, where it did no worse. Wire version 1 did not run on this host.

- At 32,000, four of six further runs had a p99 under 110 ms for their first 6 s. The payers' claim checks then began, 14 sealed requests each, and latency grew until servers refused ballots.
  The other two runs were slow from the start. Cheaper claim checks were [tried next](payment-cpu.md).
- **Wrong guess: that admission starts too early.** With congestion from 500 ms instead of 150, those alternating runs had a p99 of 1.8, 1.6 and 2.1 s, against 4.5, 1.1 and 1.3 s.
- Near saturation the profile is flat. System calls take 31% of the servers' time and 23% of the wallets'. The benchmark's checker takes another 21% of the wallets', which etcd's clients do not pay.

## A wiped server

A payment cost a wiped server up to three unknown-key hints, a ballot under its public key, a second one with the token's path, and often a claim check.
At the full load that is an estimated 3,700 public-key frames a second, against a limit of 4,000.
Now a ballot uses the public key after one hint, a wallet without a key coin there sends the path at once, claim checks ask other servers, and a worker opens these frames.

| `wipe-tenth` with 900,000 coins on six cores, alternating | Before | After |
|---|---|---|
| Share of the payments answered within 100 ms, % | 49, 59, 72 | 70, 75, 93 |
| Requests with ballots at the wiped server | 5,726, 5,776, 5,619 | 5,547, 5,695, 5,475 |

**The target of 99% is missed.** These runs saturated the cores, so that many payments took over 100 ms on every server, and never reached the rate limit.
They include the changes above, which may explain the gain. The early path saved few second ballots, since it needs a payee that knows of the wipe and is not yet repaired.
`empty-disk` was not run.
