# How much a wallet repairs at once

**Replaced.** These runs are of wire version 1. Since 48f6810, the [loss horizon](loss-horizon.md) stands in for admits, lookups and deferred checks, and
[credits](repair-credits.md) for the batch limits and parked repairs. The transport now falls back to TCP, a stalled payment is told of a quorum by a grant, and a vote's
timeout doubles only up to 2 s. Stale round-trip averages are still replaced.

All runs: 25 servers and the wallets on 8 cores of one machine, whose other cores were busy. One run per cell unless several are listed.

## After a total power cut

Workload: `external-faults` with 40,000 wallets, 1.2 million coins, 800 changes/s, and a `reboot` of all 25 servers from 5 s to 13 s. They served at about 15 s.

| Wallet | Worst p99 of 10 s | p99 under 100 ms again | Lookups and admits at one server |
|---|---|---|---|
| Checks all 25 servers at once | 47 s | never; the load ended at 50 s, the backlog at about 90 s | 147,000 |
| Checks three for each notice (5878d3d) | 14 s, of which 10 s are the outage | at 24 s | 24,000 in 35 s of load |

Each wallet sent 25 lookups and 25 admits, ten times the payments' requests. Pacing did not help, since it counts
wallets and not requests. Backoff, fenced coins and epoch changes were suspected; none was changed. Deferred checks now also
skip the lookup, which no peer can answer after such a restart. With a rolling restart from 18 s, p99 was normal at 24 s too.
A wipe at 39 s then saturated the 8 cores, and raised p99 to 8 s for 15 s.

The cost: a server that lost state during the same outage is checked up to four minutes later, unless it has recovered more often than the others or misses a key.

## One large merchant

Workload: the network of `storm-full-mobile`, 4,000 wallets and payee Zipf 3, so that one merchant holds about 200,000 of 242,000 fractured coins and keeps receiving. The quiet p99 is 120 to 127 ms.

| Batches of 1,024 coins in flight | Heal, all / 99%, s | Payment p99, ms |
|---|---|---|
| 4 | 32.2 / 30.8 | 165 |
| Up to 32, secrets derived outside the lock (4b2b0ad) | 9.6 / 9.2 | 336 |
| The same, with no admits and a faster listing of the coins | 8.2 / 5.3, 7.2 / 5.9, 8.8 / 8.0 | 205, 205, 159 |
| Up to 7 while receiving (8243a95, chosen) | 17.5 / 16.7, 17.5 / 16.3 | 156, 146 |

On VMs, 32 batches gave a p99 of 438 ms against a quiet 132 ms, so speed was traded for latency. Over half of the time under the
wallet's lock is the benchmark's checker.

A merchant's repair was also parked while the server was down, and that server's next reply did not resume it.

## Admits

The guess was that coins changed after the recovery caused most admits. They were one cause of several:

| Cause | Change |
|---|---|
| Catch-up began once 13 peers knew the incarnation, so the others got no list of the first blocks: a quarter of all lookups in one run | It waits up to 200 ms for all. |
| An overloaded target missed heartbeats, and its peers stopped using its list: 15,000 of 40,000 wallets in one run | They answer without a slot. |
| A lookup was lost or had no slot | The wallet repeats it. |
| The wallet had itself delivered the coin to the target, or knew that it had missed it | It needs no answer for that coin. |
| The benchmark's final audit: one admit per 1,024 coins | None. |

## The tail

With 100,000 wallets on the same network, the last coin healed after 16.6 and 14.4 s, and 99% after 8.4 and 6.9 s. Traces showed retransmissions
after 4 to 9 s: an idle wallet has one round-trip sample per poll, so its average still held the prelude's overload. With stale
averages replaced, the last coin healed after 9.8 s. A payment's ballot that is lost twice still waits for the next poll.

## Payments in an outage while a server lacks its ANs

On VMs (e7e4623, 4,000 changes/s, wallet machines at 98% CPU, one server replaced by an empty one 100 s earlier), payments took up to 28 s around
a 10 s partition of 12 servers, and 40 to 60 s around a power cut of all 25. The runs below reproduce both at a small scale; the VM run itself was not traced. No code was changed.

Workload: `external-faults` with 10,000 wallets, 300,000 coins, 300 changes/s for 22 s, payee Zipf 1.1 and no double spends, with `--record`.
The `wipe` is of server 3 at 2 s. At 6 s, servers 13 to 24 are partitioned for 10 s, or all 25 reboot for 6 s. Other programs shared the 8 cores
(load average 39 to 121 on 32), so runs of one binary differ ninefold. Every run passed its checks, and no payment failed.

| Worst p99 of 10 s, in s | Partition | Wipe, then partition | Reboot | Wipe, then reboot |
|---|---|---|---|---|
| 31ffa28 | 0.35 | 11.0, 21.1 | 12.6 | 61.1 |
| 4818118 | 0.48 | 4.4, 1.0, 2.5, 8.7* | 12.6 | 17.7 |
| 4818118 without the payment window | | 0.4, 0.7, 8.9* | | |
| 4818118 with a runtime timer for each of the benchmark's timers | | 5.5, 8.1 | | |

The two runs marked * were simultaneous.

**The partition's delay comes from the wipe, and the release has it too.** The payment window was suspected. The simultaneous pair shows that the delay
occurs without it; these runs are too noisy to exclude a smaller effect. The records show:

- With 13 servers there is no fast quorum. Each payment waits for a grace period of twice its first pass, then needs a second pass, and a third if the wiped server had to be sent a token path.
  Meanwhile, repairs load the wallets and cannot finish, since only 12 issuers are reachable.
- The benchmark runs a shard's timers of 100 ms or more, those of repairs included, on one goroutine. Second passes started up to 1.5, 2.5, 3.8, 7.4 and 8.4 s late in five runs with it, and at most 0.7 s
  late with runtime timers. That moved the queue without lowering p99: the first 13 replies then took up to 3 s.
- A coin whose latest record the wiped server lacks has only 12 holders in reach, and waits for the end of the partition. One such payment was traced, on 31ffa28.

**The power cut's delay is retransmission backoff.** A pass waits 1, 2, 4 and 8 times its timeout, each with up to 50% jitter, and the timeout includes twice the average round trip.
The slowest payments of 4818118 sent nothing for 7 to 8 s after the reboot alone and for 12 s after the wipe and reboot, and were then saved at once. On 31ffa28, with its wallets overloaded, such gaps reached 33 s.
New payments start a new pass, so they recover first. Fenced coins were suspected, but no reply to a vote showed a fence in any of the four runs.
Public-key requests were not needed for a quorum, since the 24 other servers had their ANs.

The client tests' scripted fleet isolates the backoff. One payment starts 0.05 to 17 s before the end of a silent outage, in 340 runs per cell:

| Average round trip before the outage | 5 ms | 100 ms | 500 ms | 1 s | 2 s |
|---|---|---|---|---|---|
| Longest delay after the outage, 31ffa28, s | 5.9 | 8.3 | 17.9 | 14.1 | 26.3 |
| The same, 4818118 | 6.0 | 7.9 | 17.5 | 14.1 | 26.0 |
| The same, with a vote's timeout doubling only up to 4 s | 5.5 | 6.0 | 6.0 | 6.0 | 6.7 |

The longest payment took 42 s without that limit and 23 s with it. The limit was not adopted at first, since it retransmits more to an overloaded fleet.

## Shorter retries

The limit of 4 s was adopted in 4c26a21, with one change: it never lowers the first timeout, which includes twice the round trip. An overloaded wallet therefore still waits longer than its replies take.

**Wrong guess: that the backoff was the whole delay.** With the limit, a recorded fault sequence ([audit.md](audit.md)) still had payments of 24 s in the partition and 32 s in the reboot. In five traced payments, a pass had fewer
than 13 useful replies, because the servers were recovering or had been left out. It then retransmitted four times to its one silent server, while the other 24 served.

| Scripted fleet with one silent server | Delay after the others serve, s, at round trips of 0.1, 0.5 and 1.5 s | Fault sequence: partition, reboot, s |
|---|---|---|
| 22ab41f | 8.9, 14.6, 18.4 | 23.8, 32.3 |
| Such a pass ends at its first timeout (2ef3023) | 0.3, 1.1, 3.1 | 18.0, 18.1 |

That change lost the fallback to TCP, which is a pass's fourth transmission: with one server recovering and UDP blocked to 12, a payment never ended. Since e300608 the pass after three such ends starts over TCP, and that
payment takes 1.9 s. The remaining 18 s include the outages themselves, and are not traced.

## Repair gave up in a queue

On two cores, an honest wallet's `Repair` beside a flood of unused grants reported its coins as fractured. With a fleet on one core that happened in 8 of 22 runs, and in 2 of 8 at a5416eb.
In the three traces read, `Repair` spent most of its four idle rounds of 3 s awaiting its first grant. Any queue of over 12 s had that effect, whatever the caller's timeout.

A round no longer counts while a serving target awaits one of its first three runs. The first version took "serves" from the wallet's own replies, and never ended for a target
that answers wallets but not its peers. It uses the primary's answer, on which the request without a grant depends too.
The audit found two more mistakes (f2431a0): one target's failing runs ended the wait for another, and the primary's answer still counted after later polls were lost.

On two cores, `TestRunRepairsALargeWalletAfterAWipe` failed when its 25 servers were built with the race detector, as in the last test step of `.ci/run`.
It failed 12 of 12 runs at f2431a0 and 11 of 12 at a5416eb, mostly by a timeout of the mint. [The cause](bugs/large-payment-on-slow-servers.md) was the wallet's retransmissions.
