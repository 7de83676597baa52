# Repair as a pipeline

The goal was `storm-full` in 10 s. Under [credit windows](storm-credits.md) a fix cost 26 sealed frames, the target installed under a contended lock, and nothing could start before the target served.
[Protocol](../docs/repair.md) describes what replaced that, and [Performance](../docs/performance.md) has the current figures.

All runs had 25 VMs for servers and 28 four-core VMs for wallets, with an MTU of 1,500. A user-space tunnel carries every packet on the VM's own cores.
**The hosts withheld a median of 10 to 18% of the VMs' CPU time, and up to 65%.** The quiet p99 was therefore 40 to 107 ms, where 25 is usual, and the released code took 38 s, where it had taken 20.
Rows compare only roughly: they ran on different VMs at different times, with one to three restores each.

## Steps

**Only the first step was measured alone.** The single request, the relay, streaming and held fixes share one wire format and landed together. Holding and the socket option were later switched off one at a time.

| Run | Server cores | Change | Heal, s | Fixes a second |
|---|---|---|---|---|
| a | 4 | None (3ef1663) | over 35, over 35, 38.2 | |
| b | 4 | A worker pool opens fixes; one goroutine installs them | 29.6, 29.6, 26.4 | peak 126,000 to 144,000 |
| c | 4 | One request, boxed tickets, streaming, held fixes, a paced rate | 22.8 to 67 | 229,000 collected |
| d | 4 | Rate and allowance follow queueing above a quiet baseline | | 90,000 |
| e | 4 | A grace for silent issuers; slow issuers avoided | about 15.5, but two shards never ended | 140,000 |
| f | 4 | Wallet timeouts back off; repetitions have a budget | 22.2, 19.0 | |
| | 4 | The same without holding, on VMs that had slowed further | 90 | |
| g | 8 | A wipe of 2.8 million coins, BBR on peer links | 17.3, 17.9, 69.1 | |
| | 8 | The same with CUBIC | 13.3, 17.0, 17.7 | |
| h | 8 | 476 bytes a fix at the target, from 574 | 13.2 | 200,000 to 220,000 |
| | 8 | The same without holding | 21.0 | |
| | 8 | The same with a higher queueing limit for the target, and for the fleet | 20.0, 21.3 | |

The last two rows had tails from saturated wallet VMs, so they overstate both the gain of holding and the harm of higher limits.

## What failed

- **Run c collapsed.** The rate grew while grants went unanswered, because only answers reported queueing. The target's allowance stayed at its minimum, because the VMs' ordinary queueing exceeded an absolute limit.
  Checks that reached the loading server made it read segments in random order.
- **Run d.** An issuer that missed heartbeats for a second voided every held fix with its ticket. Each refused fix made its wallet check all 25 servers, outside any pacing.
  Held fixes now wait 1.5 s for an issuer, and a first refusal for tickets is retried through the relay.
- **Run e.** Two wallet VMs had a queue longer than the wallets' fixed timeout. Every request was then repeated, and the queue never drained.
- **Run g.** A check took 250 to 400 ms between idle servers. The VMs default to BBR, whose estimate stays at the heartbeats' rate until a storm begins. Peer links now ask for CUBIC. The three samples overlap; the shorter checks decided.
- On lossy links, a wallet whose fix was lost twice slept through the relay's announced wait, up to 20 s, because the relay might not repeat to an unproven address.
  A subscription's proof now counts, and an unproven address is told no wait.

## What bounds it

The target's two tunnel threads were about 90% busy at 50 MB/s in and 22 MB/s out. The storm's 1.4 million fixes of 476 bytes need 9 s at that rate, after the 2.6 s until the server serves.
Bytes at the target, and not its CPU time, are thus the next thing to cut. The checks became sorted and delta-coded, and the tickets of a fix share one header.

## Options

| Option | Outcome |
|---|---|
| One expiry for all tickets of a fix | Rejected: a ticket's life would depend on the servers' clocks agreeing. |
| The wallet polls the relay for its result | Rejected: repeating the request needs no second message, and restarts a repair that the relay has lost. |
| A window of repairs for each relay | Replaced by a regulated rate: a held fix stays in a window for seconds without loading anything. |
| An absolute queueing limit | Failed in run c. |
| The XOR of the key shares as the fix's key | Saved 4% of the target's time, and broke a property of the [reviewed channel](ticket-channel.md). Reverted. |
| A standing request in each poll, which would save the grant | Not built. It saves wallet packets, and none of the target's bytes. |
| Checks by the ticket's serial number | Not built. Issuers would have to store each ticket. |

## The full-length runs

| `storm-full` | All healed, s | 99%, s | Quiet p99, ms | Storm p99, ms |
|---|---|---|---|---|
| Run 1 | 27.0 | 16.8 | 81 | 195 |
| Run 2 | 18.0 | 13.4 | 44 | 129 |
| Run 3 | 24.4 | 14.1 | 38 | 169 |
| Run 4 | 19.2 | 16.1 | 72 | 138 |
| Incomplete | 79.8 | 68.8 | 116 | 303 |

These ran on the 53 least affected of 114 VMs, before [the relays' rates converged](relay-rates.md). [Performance](../docs/performance.md) has the other workloads. The eight-core run used 636c2d9; runs 1 and 2 and `storm-100` used d206298; run 4 used 79725d1; the others used 6d08e55.

- **`storm-full-mobile` first took 21.6 s, with 99% at 8.4 s.** The rest healed in steps of hundreds of coins, which pointed to merchants that slept through the announced wait, although a relay repeats nothing over TCP.
  Why their results were lost is not traced. They now ask again within a second, and the announced wait is twice the estimate, from three times. The next run took 10.3 s.
- **The pipeline can still collapse on one wallet machine.** In the incomplete run, all but 2% of the coins had healed after 18 s. A machine that lacked 45% of its CPU time needed 62 s more, while it exchanged six times the others' datagrams.
  Behind a 5 s queue a wallet sent each poll six times, because a late reply did not lengthen the next timeout. It now does. That this was the whole cause is inferred; only run 4 has the fix.
- **`empty-disk` became slower,** 289 s against 208 s. Wallet machines reached their memory limit and lagged by up to 182 s, and 8% of the tickets expired. The restored server answers 44% of the payments, from 1%;
  it still opens public-key frames on its reader, at a limited rate. Neither was profiled.
- **The run with 228 one-core wallet machines gave no heal time.** Its prelude waited 22 minutes for the slowest machine, which was then stopped, and the restored server's machine was lost during the storm.
- **Payment p99 missed its limit in three of four runs.** A saturated wallet machine has 3.6% of the payments, so it alone can decide the p99, while the relays follow the median wallet's queueing. Pacing each source address is the next thing to try.

## Size

`flowcontrol`, `relay`, `client/repair` and `client/rpc` went from 3,882 lines to about 3,220, and `flowcontrol` alone from 1,179 to 289. The new `repairrelay` adds 820, so the total did not shrink.

## One machine

Seconds to settle on 32 cores, in alternating runs. The host withheld CPU time in the third pair. The runner changed too, so the gain is not the product's alone.

| Workload | 3ef1663 | 508b584 |
|---|---|---|
| `storm-tenth` | 3.72, 3.71, 3.67 | 2.16, 2.31, 7.74 |
| `wipe-tenth` | 29.9, 25.3, 38.4 | 18.2, 18.0, 37.7 |
| `settle-merchant` | 1.83, 1.87, 3.12 | 1.80, 2.18, 1.87 |

The workloads with a single run used 5cfdcc6, and the generated ones 61d3f42. Seeds 9017 and 9029 took 10.5 s against 8.5, and 6.3 s against 5.9; neither is traced.

A 25-member etcd sustained 16,000 changes a second and narrowly missed 20,000. Lodestone sustained neither 36,000 nor 40,000, and no lower rate was tried.
