# Hosts on their own machines

## The questions

1. How long does `hosted-full` take to heal, and which machines make up that time?
2. Which rate of payments does an eight-core host of a million accounts sustain, and what does it do with a higher one?

One 32-core machine answers neither. It cannot hold 25 tables of 60 million coins, and at 10,000 payments a second the servers and the load take the host's cores.
The smallest fleet that answers both is the target's own: 25 four-core servers and two eight-core hosts, with eight four-core machines for the load and the checker, and an MTU of 1,500.

## Answers

**Both targets are missed.** `hosted-full` healed in 17.2 and 16.0 s, against 8 ([where the time goes](earlier-time-breakdown.md#with-real-hosts)).
One host sustained 2,500 payments a second, against 10,000, and not 3,000. [Performance](earlier-full-size-figures.md#hosts) has those runs.
All runs had the same AMD EPYC VMs. Their hosts withheld a median of 5 to 22% of a server's CPU time, so single runs rank only large differences.

## The cost of a payment

The tunnel took about one of the host's eight cores, and 0.5 to 1 was withheld under load. The process never got more than about 5.5 for long.
The profile is of 4066aed at 2,000 payments a second for 20 s, without a fault: a p50 of 41 ms, a p99 of 343 ms, and 1,556 MB.

| Work | µs a payment |
|---|---|
| HTTP, TLS, admission and the log | 250 |
| Loading accounts | 150 |
| The two calls: bodies, keys and the payment's text | 200 |
| Commits | 300 |
| Checkpoints | 150 |
| Building and sending 25 ballots | 270 |
| Receiving 25 replies | 190 |
| The collector's workers | 150 |
| The scheduler, claim checks and the rest | 200 |
| **Sum** | **1,860** |

The target allows 550 µs on those 5.5 cores, and the [calculated floor](host-payments.md#roofline) is 220. No part exceeds a sixth.
SHA-256's blocks take 1.3%. The top of the profile is system calls, and then copying, clearing and first touching memory: a payment allocates about 120 KB.
So the cause is probably cache misses throughout, and **no local change reaches the target**. It needs a design that handles payments in batches,
without a loaded account, a goroutine and 25 calls for each. With 32 prelude payments starting together, the host made 3,560 and 2,990 a second.

## An overload lowered the rate

At 4,000 offered, the host completed 1,299 a second. It started every send, and refused only at a backlog of 4,096, receives too.
Each refusal loaded its account to look for the key. The waiting requests opened more connections than the host keeps idle, so TLS handshakes took 11% of its time.

A host now runs 256 sends at once. The others wait before their account loads, and get `busy` after a second, by a lookup in the index alone.
Receives are not queued, so under load they take the share of the processors that they need.

| 4,000 offered for 20 s to a new process | Completed a second | p99, s | Refused sends | Refused receives | Peak, MB |
|---|---|---|---|---|---|
| Before, with one pool of connections in the benchmark | 1,299 | 48 | 341,777 | 72,687 | 2,413 |
| Before, with a pool for each route | 1,613; 1,974 | 38; 33 | 274,450; 230,368 | 25,844; 17,129 | 2,306; 2,270 |
| **With the queue and the lookup** | 2,672; 2,732 | 21; 19 | 100,466; 92,269 | 0; 0 | 1,976; 1,953 |

The last two rows ran alternately. The queue and the lookup were not measured apart. The benchmark repeats a refused send until it succeeds, so its p99 is that of its own backlog.

At 10,000 offered the host completed 2,195 a second, beside about 4,700 refusals. That is still a fifth below its best: the refusals and 9,000 connections cost time, and the collector then takes a fifth.

| Option | Verdict |
|---|---|
| Refuse at once | Reasoned only. A client with a backlog then repeats as fast as the host answers. Waiting limits each connection to one refusal a second. |
| Count receives in the limit | Reasoned only. In an outage two tenants' receives would stop all sends. |
| Hold a slot until the send ends | Reasoned only. A restoring account's sends wait for the servers, so one tenant could hold every slot. The lease of 250 ms prevents that, but a host below 1,024 sends a second gains nothing from the queue. |

## What failed

- **Transparent huge pages,** on one of two hosts with equal loads: it used 0.93 of the other's CPU time, against 0.90 without them.
- **All account names in one string.** A collection of a million catalog rows took 44 to 47 ms instead of 55 to 64, of about 850 for the whole heap. Not kept.
- **Averaging the payment delay over time** (bf091b8, reverted). In the first storm each host used 1.2 cores of its four workers, which suggested that a noisy quiet average
  held its window at the minimum. In the second, a trace computed both averages: each reported a delay for a fifth to two fifths of the payments. So that guess is not confirmed.
  The hosts did deliver faster in that run, but the restored server was then the limit, and the heal gained 1.2 s at a worse p99.
  The runs of `host-million` at 2,500 and 3,000 also had this change.

## Left open

- The quiet p99 is four to eight times the median at every sustained rate. Collections and withheld time are the likely causes, and were not traced.
- Socket readers still handle replies, and accounts share no frame. All work on ballots and replies is a quarter of a payment.
- Above its capacity a host peaks at 2.1 GB without a memory limit, with the buffers and stacks of its connections. No run set a limit.
- An overloaded host's payments reach the restored server late: it answered 60% in time at 2,500 a second, and 2 to 11% above that. The cause was not traced.
- The report divides a host's CPU time during the load by all offered payments, which understates it in an overload.
