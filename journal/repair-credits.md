# Relays grant repairs from a window of credits

## Problem

Release 5d13407 paced repair with slots at the target, a rate of notices at its peers, windows at the relays and wallets that waited for the next notice
([overload-control.md](overload-control.md)). The notice rate had a constant maximum, which set the heal time whatever was lost and whatever the hardware.
A repair that ran out of retries waited up to 25 s for a poll.

## Options

| Option | Status |
|---|---|
| Slots, a notice rate and relay windows | Release 5d13407; [its figures](wire-version-1-figures.md). Deleted in 48f6810. |
| The target issues credits to its peers, which spend them on grants | The first plan. **Reasoned about, not built,** so there is no measurement against it. |
| **Each relay keeps its own window for each target** | Chosen, 48f6810. A [pacer and an allowance](../docs/repair.md#flow-control) have since replaced it. |

A relay already sees each grant's answer, each fix's reply, and the queueing towards the issuers, the target and its wallets. A window there needs no
messages for credits, and no state at the target. The cost is that no one bounds the sum: the first windows of all relays reach a slow target
before any delay shows. [slow-target.md](slow-target.md) measures that, and a first window of 128 against 32.

## Numbers

**The gains were not measured one by one.** Credits, the [horizon](loss-horizon.md), loss recovery in round trips and the
[ticket-keyed channel](ticket-channel.md) landed together, and every figure is of all four.

These are the first clean runs on one 32-core machine, at 43b2af8: one run each, with shortened durations. The last two ran on a busy machine.
[Performance](../docs/performance.md) has the current figures.

| Workload | Settled in, s | Payment p99, quiet and during the fault, ms | Other |
|---|---|---|---|
| `settle-lossy` | 4.83 | | |
| `settle-merchant` | 3.34 | 116, 275 | |
| `settle-partition` | 5.92 | 79, 409 | 717,000 requests |
| `settle-no-quorum` | 7.0 | | Payments stalled for 3.15 s. |
| `storm-tenth` | 3.95 | 9.5, 42 | |
| `wipe-tenth` | 24.9 | | 215 of 10.4 million tickets expired. |
| `settle-reboot` | 1.98 | | 10,772 requests |
| `backlog` | 3.29 | | 1.3% of the tickets expired. |

Of the six clean runs, only `settle-lossy` met its target time.

## Failures and wrong guesses

| Guess | What happened | Change |
|---|---|---|
| Queueing above a fixed 3 ms is caused by repairs. | A busy host is above that without any. Every window stayed at its minimum, and a heal took 85 to 93 s. | The limit is relative to the ambient queueing (d07934b). |
| The latest sample of the wallets' queueing describes the present. | A small window yields too few samples to replace a high one, which pinned the window: 25 s. | Samples expire. |
| Any delay at the target is a queue. | On real machines, one target that stalled collapsed the window to 8. | Only the standing delay shrinks it; a passing one pauses it (df1d8e2). |
| Credits alone keep a slow target's queue short. | Each wallet sent its fix up to nine times under one credit. | The relay drops copies (bc05329, [slow-target.md](slow-target.md)). |
| A grant can cost what its header claims. | A wallet that claimed many coins and sent nothing held a window. | It costs the bytes that were sent (1a01106). |
| A grant's cycle starts at its first transmission. | After an overload it included the wait in the queue, which slowed the pacing and so lengthened the wait. The last 3,000 of 100,000 hosted wallets healed at about 20 a second; in virtual time, one relay fixed 500 to 1,700 of 3,000 before their subscriptions expired. Abandoned subscriptions, the first suspect, cost at most 2 s. | A lapsed grant gives no sample: all 3,000 take under 0.4 s. Measuring from the latest transmission left 2.2 s, and skipping the pacing while nothing is in flight gained nothing. |
| A retry needs only 13 tickets. | With two issuers cut off from the target, 187 of 200 coins stayed fractured. | After a refusal, the wallet presents every ticket (c9a7268). |

Other changes, none of which has a figure of its own here:

- Credits that lapse are lent again, so that sleeping wallets are passed faster, and a large wallet starts with one full fix (d07934b).
- A relay with more waiting wallets gets more credits, so that all finish together (0be057d).
- The window follows the typical link, so that one slow issuer does not hold it, and links are written at staggered times (64878be).
- A test in virtual time (05a494a) tells a slow timer from a slow CPU. The commits after it end waits for a grant that the amplification limit had held
  back (878cb04), for a lost target or relay (f7474f3), and for a backoff that parallel jobs had multiplied to 16 s (8d0f3ce).
