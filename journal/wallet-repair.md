# How much a wallet repairs at once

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
