# Finding overload loops in virtual time

## The problem

On four cores, a workload with an outage had not settled two minutes after its load ended, and its servers had received three ballots for each payment.
No simulator could show that: their servers needed no time, so a retry cost nothing.

## Options

| Option | Result |
|---|---|
| Service times in the safety simulator | Not built. Its schedules have four wallets and slow ticks, so no queue would form. |
| Charge the real CPU time of each call | Not built. A seed would no longer repeat. |
| A cost for each operation of the protocol | Not built. The wire format was changing, and a new message would have been free. |
| **A cost for each packet, frame, peer message and byte, in `verify/settle`** | Kept. The gateway, pushed tickets and hosts needed no change to the costs. |

The costs follow two measurements: 23 µs of a server's time for a payment ([payment-overload.md](payment-overload.md)), and 8 µs for a fix ([earlier-time-breakdown.md](earlier-time-breakdown.md)).
They were not fitted to a real overload. Each core is 20 to 40 times slower, so that about 1,000 payments a second saturate it. A saturated virtual second then takes one to two real ones.

**The slowdown is not neutral.** Timers and rate limits keep their values, so periodic work weighs more, and batches are smaller, than on a real core.
A miss shows a loop that exists. Only a real run shows at which size it matters.

## Wrong guesses

- **That a payment's 23 µs give the capacity.** At a slowdown of 37 the certificates, syncs and heartbeats took about 30% of a core, and the backlog grew from 0.6 of that rate on. The nominal cost is now 32 µs.
- **That every byte costs the same.** Anti-entropy then took up to 24% of a core, for bytes that it only copies and compares.
- **That a collapse needs too many payments.** At 0.3 times the capacity, a 4 s outage of 13 servers was enough (seed 7).

## The checks can fail

These rows use `-max-load-factor 0.5`, except the burst. The first figure is of a994f12 under the harness of 69c7ed1, and the second of 0245e3e.

| Run | Settled, s | Limit, s | Tail, s | Ballots a payment |
|---|---|---|---|---|
| Seed 11, flapping links | 16.6; 2.5 | 12.6; 7.7 | 8.4; 0.9 | 2.01; 1.15 |
| Twice the capacity for 3 s | 13.1; 7.0 | 13.5; 12.3 | 1.3; 1.3 | 2.43; 1.77 |

Seed 11 fails all three checks on the earlier code, and is a test now. So is a burst of 2 s, which the earlier code passes too.

## What it found

| Finding | Seeds | Outcome |
|---|---|---|
| Retransmitted ballots bypassed the gates, and every voter queried and closed each waiting vote. In seed 7 those messages took 80% of the cores, and 33 of 2,064 payments were saved in 11 s. | 1, 3, 5, 7, 19 | Every retry waits for an admission (d8e0a8e). |
| After several recoveries at once, the one notice that mattered never came. The coin waited 20 s for a poll. | 18 | It no longer occurs with the gateway. The cause was not confirmed. |
| A wallet that had asked for a repair got no notice before its next poll. | 11 | The same. |
| With a round trip of 230 ms, each lost check, ballot or collection cost 1.8 to 2.7 s. | 680, without service times | It settles in 9.0 s, from 12.8. |
| Tickets that replaced a pushed repair left its coins unscheduled, for as long as the wallet ran. | 1018, 1034, without service times | Fixed (94aaec1). |
| A backup dropped a held fix in silence. | 1034, 1159, without service times | Fixed (96be227). |
| A push counted as the answer to a poll, so a lost answer was never repeated. | 2326, without service times | Fixed (d1d8fe7). |
| A host waited 10 s for parts that it had sent to servers that were down. | 2201, 1335, 1369, without service times | Fixed (7cd002d). |
| A wallet that started while its primary was wiped did not subscribe after its repair there, and missed the next recovery. | 4099, without service times | It now polls once it has a key coin. |

## Still open

At 0.5 times the capacity or less, seeds 21 to 40 met every limit (fc0b079). With the default of up to twice the capacity, 8 of 16 seeds missed one (26d0dd7):

| Seeds | Miss | What was seen |
|---|---|---|
| 3, 7 | About 10,000 coins remained at the limit. | Eight or more servers had rebooted with votes open. In seed 7, those payments then took queries, a new round and repairs, and 100 to 200 were saved a second at full CPU load. |
| 1, 6 | 479 and 1,977 coins remained 1 s after the limit. Seed 1 had 2.5 ballots a payment. | Many servers had recovered at once. |
| 8, 9, 11 | The tail was 0.2 to 0.6 s too long. | Not traced. |
| 16 | The tail took 13.3 s, against 7.2. | A host stalled on an idle fleet. At 0c401d3 the tail takes 2.7 s. |

The estimate of the remaining work counts every payment as one on the fast path, which is too little for a fenced one. The limit was left as it is.

Without service times, 320 of 321 fresh seeds from 3,000 on met the settle target at 0c401d3. Seed 3081, with a flapping distant region, took 9.55 s against 8.9: one wallet was silent for 3.3 s after a relay's answer.
[Later runs](storm-regulators.md#waits-that-generated-workloads-found) of it and of 7006 met their targets.

## Ten generated workloads on real processes

Seeds 7001 to 7010 ran once each at 9660b2a, on 14 cores of a busy machine, with the audit. All passed their checks, and seven met the settle target.
The other three wipe a server while links flap. Times are in seconds.

| Seed | Target | 9660b2a | a994f12 | 1549462 |
|---|---|---|---|---|
| 7004 | 8.0 | 9.9 | 4.9 | 5.0 |
| 7006 | 8.7 | 12.6 | 13.5 | not run |
| 7008 | 8.4 | 16.0 | 5.1 | 5.6 |

In each miss at 9660b2a, the last 1% of the coins took 7 s or more. 1549462 has the fix for seed 4099, but real runs do not repeat, so one run does not show that this was the cause.
Seed 7004 passes in virtual time.
