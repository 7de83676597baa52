# Overload that ends by itself

## Problem

Retries sustained the load that had caused them. `races` took 128 s to settle on four cores, and on two it made no progress at all.
On 14 cores `six-at-peak` took 91 s, and each server left 45,000 rounds.

[Virtual time with slow cores](../docs/benchmark.md#generated-workloads) showed the loops. In one run at 0.7 times the capacity, 74 of 6,327 payments were saved in the 31 s after the load.

| Loop | Its share |
|---|---|
| A transfer that three servers had answered needed no admission, and was retransmitted about once a second. | 7.5 ballots a payment, and twice the requests that the sockets could take |
| Every voter queried each waiting vote, at 24 reports a coin. The limit of 500 coins a second was no share of anything. | 30 to 50% of every core |
| Each such query asked all peers to close the round, which voided the ballots that were still to come. | 20 to 50% |
| A coordinator discarded endorsements after 1 s, which left the votes to those queries. | Not measured apart |

## Decision

**A wallet cannot know how many others retry, so the servers set the rate.** Every transmission without a quorum first asks one server, at a 25th of the cost.
The request also waits in the same queue as the earlier ballots, so a slow fleet gets no copies.

- Transfers with votes go first, three times. Undecidable ones then queue like new ones.
- Without a quorum the gates admit a trickle, and afterwards double their rate, so the stalled payments do not arrive at once.
- In an overload, background queries take a share of the ballots, and no round is closed. Uncontested ballots wait for certificates.
- From 300 ballots a second, certificates also replace the queries of a fleet with fewer than 19 servers. That costs half a round trip.

Rejected by reasoning: a longer backoff in the wallets. It delays every payment after an outage, and still does not bound the sum.

## Figures

Each is one run. Others changed the repairs and the links between the rows, so only large differences count, and the changes were not measured apart.

| Run | Before | After |
|---|---|---|
| Virtual: twice the capacity for 2 s; ballots a payment | 2.1 | 1.3 |
| Virtual: eight generated overloads with faults | Two that were traced had not drained after 30 s. | All drain. Three meet the limit of twice their work plus the settle target. |
| `races` on four cores, settled, s | 128 | 19.0; 99% of the coins in 7.7 |
| `six-at-peak` on 14 cores with admission alone: settled, s; payment p99, s; rounds left | 91; 35; 44,846 | 57; 8.8; 980 |
| `six-at-peak` on 32 idle cores at 4066aed2 | | 99% healed in 7.9 s, and all in 33.5. The p99 of each second was within twice the quiet 146 ms from 6 s after the restore. |
| Generated seeds 77105 and 77106, settled, s; before on 16 cores, after on 32 | 17.9 and 6.9 | 4.6 and 3.0, within their targets |
| Seed 77101, likewise | 7.2 | 99% in 1.9 s. Seven coins had not healed after 14 s; [a later run](storm-regulators.md#waits-that-generated-workloads-found) showed such a wait. |
| `peak` for 15 s on 32 idle cores: p99, ms; servers' CPU time, s | 17.7; 160 | 17.4; 154 |

## Timeouts

| Finding | Change |
|---|---|
| A wallet gave up on a server whose syncs took 700 ms, and repaired each coin there. Three such servers were also the coordinators. | Servers announce their sync delay. Replies pass it on, slow ones rank last, and a quorum that can spare them does not await them. |
| A wallet remembered an overload until its next poll. In virtual time the p99 was still 250 to 720 ms after 8 s, against 130. | It forgets one after 2 s, unless that has lasted 15 s. The p99 was back at 140 ms after 3 s. |
| A timeout was four times a reply's whole latency, so one loss cost 1.9 s on a round trip of 310 ms. | It is four times the queueing. |
| A wallet's first payment knows only the servers that it polls. | Replies name the fleet's round trip. A table for each server would not help that payment, and a `Client` has no spare bytes. |
| The links' minimum round trip took a minute to follow a route change, which counted as a queue until then. | `flow.Baseline` rises once the lowest samples of four intervals agree. A queue's do not. |

## The tail of `six-at-peak`

On 32 cores it settled in 16 to 37 s, although 99% of the coins had healed in 8 to 13. **Wrong guess: that the last coins waited for a poll, or for the slow disks.**
Two runs with a traced benchmark showed new fractures instead. In one, no fracture of the restore lasted over 10 s, and the report said 36.6.
In the other, the last ones began 21 to 29 s after the restore and healed within 2 s: servers that had not been restored had shown a vote with the AN, and then the record without it.
A new round does that, and the benchmark took every lost AN for the work of a fault. It now counts these among the other fractures. That changes the measurement, and not the product.

A third run had a real tail: the restored servers took 12 to 16 s for the coins of 11 wallets.

## What remains

- In one run of `six-at-peak` the machine's host withheld 1,684 core-seconds. It then took 98 s to settle, 61 of them after the load, and some payments waited throughout: admission keeps no order of arrival.
- After a reboot of 12 servers, each payment that had votes needs a new round, and often a repair. On distant servers the fleet then saves a fifth of its capacity until those are done, since repairs and queries do not yield enough.
- A gate keeps admitting 60% of the recently served rate, so that large payments, which need no admission, cannot starve small ones. With sockets of 250 datagrams that keeps dropping ballots: up to 2.8 a payment.
- On two cores `races` had not settled after 170 s, but advanced. The servers spent most of their time on the system calls of 600 links, not on retries.
