# Overload control: who decides when a wallet may come

**Replaced.** This is the design of wire version 1. Since 48f6810, [credits](repair-credits.md) stand in for its slots, notice rate, relay windows and
parked repairs, and a wallet polls both of its servers every 25 s. The relays' drops by delay and the spread of a first poll remain, and both collapses are tests.

All runs: `storm-full` on 25 four-core VMs, with wallets on 16 or 32 more. On these VMs a
user-space tunnel carries every packet, and a quiet server already uses half of its CPU.

## Problem

2 million wallets share one target that can repair about 30,000 of them a second. Every
test on one machine passed with the first design. At full size it collapsed twice, in two different ways.

## Option 1: slots and paced pushes (cc718c0)

The target granted slots, shrank them when ticket checks queued, and told its peers how fast to push notices.
Wallets retransmitted directly, then over TCP, and retried within 8 s.

**726 of 2.4 million coins healed in 190 s.** The target refused 11 million admit requests and its kernel dropped
22 million datagrams. It saw 1 to 4 of its 24 peers as live, and one peer had 50 MB queued for it.

Wrong guesses:

- Pacing pushes was thought to pace wallets. Polls tell 80,000 wallets a second by themselves; one peer had pushed only 4,007.
- A fallback from relay to direct was meant for a dead relay. It fires just as well for a slow target, and sends it
  the packets that the relay was there to save.
- Shrinking the slots under congestion refused more wallets, and each refusal is another request.

## Option 2: withhold the news (8700b4e)

Polls beyond the rate get no news, relayed requests never fall back to direct, slots follow only the service rate,
and a relay has at most 2,048 frames in flight to a peer.

The storm was never reached. A prelude with 4,096 payments in flight fell from 22,000 to **6,600 changes/s**, and
nine servers stayed saturated after it ended, most with over 500,000 unconfirmed votes and 10 to 17 million admit requests.
The slowest servers had dropped votes; each dropped vote started a repair; and 24 windows of 2,048 frames queued for longer
than any timeout, so that every answer came too late. A count of frames does not bound a delay, and a wallet's backoff
does not bound the rate of 1.4 million wallets.

## Option 3: wallets park, servers invite (30367b5, chosen then)

Pings measure each link's queueing. Relays drop by delay, notices leave out congested servers, and a repair that has used its
retry budget waits for a notice. A payment's second pass goes only to the servers that answered the first.

The storm healed, in **84 s**, with payment p99 at 1.4 times quiet. From here on the limit was the target's CPU
([storm-target.md](storm-target.md)). The prelude was run with at most 900 payments in flight after this, so option 2's trigger was not repeated
on these machines; [wire-version-1-figures.md](wire-version-1-figures.md#repair-under-overload) has the overload runs on one machine.

The cost: a repair that parks waits for the wallet's next poll, up to 25 s. That is the gap between the 99% and the
100% heal time.

## Tuning the rate

| Queue threshold, step per 200 ms, initial rate per peer | Heal, all / 99% | Expired tickets | Restored server's share |
|---|---|---|---|
| 50 ms, +500, 2,500 (5cb6762) | 88 / 52 s, the last 12 s without payments | 1.2% | 99.99% |
| 120 ms, +150, 2,200 (98e527f), two runs | 63 / 59 s; 61 / 54 s | 1.0%; 0.13% | 99.06%; 99.10% |

A deeper queue was expected to batch better. It gained no throughput and cost the target's own payments, so the threshold
went back to 80 ms. The expired tickets are fixes that a relay dropped twice; they were attributed to a starting rate
above the target's capacity, and the initial rate is now 1,300.

## Discovery

Polling every 10 s costs each server 8,000 requests/s, which doubles its quiet packet load. One poll per 25 s, alternating
between two servers, costs 3,300 and keeps a NAT mapping open. With one subscription, the 4% of wallets that
subscribed at the restored server itself missed the push and added a 10 s tail to `storm-tenth`.

A million wallets that woke at once sent two polls each immediately, which raised the payments' p99 to 4.2 times quiet. Each of the first two polls now waits up to 8 s.

## Goodput at ten times the capacity

Runs of `benchmarks/repair_overload/measure_goodput.py` with `WAKE_SECONDS` 0.5, on 8 cores of a busy machine. The repair needs about 28,000 fixes.

The guess was that the target granted too many slots. The queue was in the relays' windows: 24 of 4,096 frames hold every wallet's
fix, so fixes timed out inside the target, and came again as duplicates and admits.

| Step | Fixes and admits at the target | Outcome |
|---|---|---|
| Before | 48,000 and 21,000 | 5% of the tickets expired. |
| A fix is retransmitted until its tickets expire; nothing else | 32,000 to 54,000, and 1,100 to 44,000 | No ticket expired, but one run of three healed almost nothing for over 10 s. |
| Windows start at 64 and grow while pings are fast; lookups as in [wallet-repair.md](wallet-repair.md#admits) | 28,000 to 34,000, and 1,100 | The admits that are left are the audit's. |
| The same, with a slower target (`NICENESS` 17) | 45,000, 48,000, 47,000, 37,000 fixes | 7,000, 5,800, 4,600, 5,700 coins/s |
| Windows grow only while replies keep up; a third early poll (f1d1c11, `NICENESS` 17) | 29,000, 30,000, 37,000 fixes | 5,600, 6,700, 5,800 coins/s, against 6,500 at an offered 8,100 |

A ping does not wait in the queues inside a slow target: windows reached 2,048 frames while no reply came.

The script had two faults. It counted one second before the first wallet woke. And the throttled target shared its core with the wallets and its peers,
so that it got almost no CPU while they were busy: one pair of runs gave 9,300 coins/s with the shared core, and 16,300 without.
Earlier goodput figures are not comparable with later ones.

## Goodput at f1d1c11

`measure_goodput.py` on 8 cores of a busy machine; no ticket expired.

| `WAKE_SECONDS` | `NICENESS` | Offered over capacity | Goodput, coins/s | Share of the peak |
|---|---|---|---|---|
| 4 | 12 | 0.9 | 11,400, 11,200, 11,500 | |
| 0.8 | 12 | 5 | 13,100, 12,500, 15,200 | The median is the peak. |
| 0.5 | 12 | 7 | 12,400, 12,400, 14,700 | 95%, 95%, 112% |
