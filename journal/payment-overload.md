# Payments in an overload and in an outage

[A later design](overload-ends-by-itself.md) makes retransmissions need an admission too.

All runs are from five cores of a shared AMD EPYC VM whose other cores were busy, with data in memory. Each figure is one run unless several are listed.
Other work changed the code between some rows, so only large differences count. Nothing here ran on separate machines.

## A host

A host of 2,000 wallets had three cores, and the fleet two. Capacity is the rate of 4,096 callers in a loop during the first 10 s. Three times that was then offered.

| Variant | Capacity | Goodput, in steps of 5 s | Memory |
|---|---|---|---|
| No limit | 3,792 | 794 (the run's timeout ended it there) | 1.2 GB after 5 s |
| A backlog of 4,096 | 3,750 | 3,020, 3,116, 2,618 | 0.36 GB |
| + a shared window of 512 transfers | 4,434 | 3,369, 3,165 | 0.40 GB |
| All changes below | 3,607 | 2,656, 2,779, 3,081, 2,593, 2,786 | 0.39 GB |

That is 77% against a target of 90%. Part of the gap is that capacity falls as a run goes on: alternating phases gave 3,391 (loop), 2,912 (overload), 2,810 (loop) and 2,399 (overload).
With 1,000 wallets, p99 was 82 ms in the second second after the load dropped.

- Sends are refused before receives, since a refused receive wastes the send. No receive was refused in these runs.
- A transfer stays in the backlog after its call's timeout. Otherwise short timeouts would bypass the limit.
- A refusal takes 50 ms, so that callers cannot spin. With 12,000 that retry at once, goodput stayed near 3,000.
- Goodput fell from 3,800 to 1,000 when the claim checks began. They went through relays, which keeps all 600 peer links busy. Hosted wallets now check directly, and that dip did not recur.
  One run with 1,000 wallets still dipped to 1,200 in its first seconds; the cause was not traced.

## The fleet

`one-coin` with 10,000 or 20,000 wallets ran for 10 s. The servers had two cores, on which they serve roughly 3,500 payments a second, except in the first row, where all shared five.

| Variant | Offered | Result |
|---|---|---|
| No admission | 4,500 | Not healed after 9 minutes. |
| Admission, from a majority of congested servers | 4,500 | About 600 a second; not finished after 55 s. |
| + from a quarter, and no query for a vote meanwhile | 4,500 | 2,820 a second; all saved within about 22 s; 30,600 fractures. |
| + refusals last while most gates limit; the rate grows only after a refusal | 9,000 | 620 a second; all saved within about 45 s; 15,200 fractures. |
| + refusals start without waiting for the other gates; faster growth | 9,000 | 840 a second; about 44 s; 87,900 fractures, nearly all on two servers that stayed behind. |

**The fleet now recovers, but a sudden step to 2.5 times its capacity gives a quarter of it, not 90%.** In the first second no wallet knows of the overload, and sockets of 6,000 datagrams fill with over a second of work.
The resulting partial votes and repairs then compete with payments for 20 s. Up to six lagging servers do not lower the rate, so that a few operators cannot throttle the fleet.

In virtual time (the fleet of `TestPaymentsAtThreeTimesTheCapacityFractureFewCoins`, with 9,000 payments), the ideal is 9 s:

| Variant | Seconds | Fixes at one server |
|---|---|---|
| No admission | 20.0 | 1,501 |
| **Admission** | 14.2 | 40 |
| Decrease by 5% instead of 10% | 21.6 | 172 |
| Repeated requests at 4 times the rate instead of 2 | 21.4 | 66 |
| Without jitter: no admission; admission | 10.8; 16.1 | 653; 10 |

Without jitter all sockets drop the same payments, and admission only costs time.

- **Wrong guess: that an unanswered request for admission may fall back to sending the ballots.** That multiplied the load by 25, and goodput was zero.
- **Wrong guess: that refusing the excess is enough.** Queries were the amplifier: once seven servers lag, every payment asks 18 others to query 24 peers.
- When the wallet process is the bottleneck, servers see no queue and admit everything. The benchmark's independent wallets have no shared window, so they can still overload their own process.
- Refusing by a hash of the coin was not built: each retry would still cost 25 datagrams.

## Datagrams

A direct payment costs each server one exchange, so machines that carry 22,000 exchanges a second cannot reach 40,000 payments. With the threshold for relaying lowered from 15,000 to 500, at 2,500 a second:

| Path | Wallet datagrams per payment, claim checks and polls included | p50, ms | CPU of servers; wallets, s |
|---|---|---|---|
| Direct | 56 | 29 | 56; 37 |
| Relayed once a reply has asked for it | 19 | 104 | 57; 34 |

Loopback gains nothing, so the threshold is just below what those machines carry. Whether they then reach 40,000 is unmeasured.

## Outages

These are `settle-partition` and `settle-no-quorum` with 4,000 wallets and 200 or 400 changes a second. Quiet p99 is about 75 ms.

| Change | Measure | Before | After |
|---|---|---|---|
| After 13 prompt replies, wait half the elapsed time instead of twice | p99 in the first second with 14 servers, ms | 521, 623 | 287, 300, 335 |
| Replies within 5 round trips count as prompt, not 3 | p99 with 13 servers, ms | 1,103 | 583 |
| Below a quorum, wait about one round trip instead of two | Median of each second's p99 with 14 servers, ms | 271 | 223 |
| Retransmit every 0.8 to 1.2 s; no grant for stalled payments | `stalled_payment_seconds` at 400 | 2.2, 3.6 | 2.1, 2.5 |
| A short wait after the 13th reply of a stalled payment | The same at 200; at 400 | 2.1, 2.1; 2.5 | 2.1, 1.3, 1.25; 1.7 |

The worst 10 s with 14 servers still had a p99 of 298 ms, and they may include the heal. With 13 servers and 1% loss, one payment in eight loses a message and needs a third round trip, so 3 times quiet is out of reach.
Six reboots in turn gave 107 ms before and after. In the saturated seconds after a partition, the first change raised p99 (944 and 1,089 ms to 1,687 and 1,328); with admission and other later work it was 329 ms.
In the run of 2.1 s, the payments of one second ended 0.8 s after all others; that was not traced.
