# The benchmark harness

The figures here are from one 32-core machine that other jobs kept at a load average of 75 to 190. They compare parts of one run with each other and say nothing about the product's speed.

## Payments stay inside a shard

A payment between two wallet machines would need a channel for the offers, a hop inside the measured latency, and a checker that joins records from different clocks. With payer and payee in one shard, each coin's whole history is on one monotonic clock, and the checks need no merge. The servers see the same traffic, because a shard's rate is its share of the payee weight. The cost: a merchant can only be paid with its shard's coins, so 1,000 shards suit `storm-full` but would starve the top merchant of `storm-full-mobile`. The report counts such arrivals in `skipped_payments`. Payments across shards were not built.

## The checker streams

A full storm has about 25 million exchanges. The checker keeps about 100 bytes per coin and drops a wallet's evidence when its transfer or fix ends. In CPU profiles of a shard it took 6% during the `storm-tenth` storm, and 5% at 10,600 changes a second of `peak`. The rest is the wallet engine and its system calls: about 0.5 ms per change in that overloaded run. A shard holds 7 KB of live heap per wallet of 30 coins.

Streaming limits two checks. A server's return to an earlier owner is seen only for the last two generations of a coin. A fix is judged when it is first sent, since the record cannot tell a server that applied it and then paused from one that paused and then applied it.

## Which coins are fractured

Server counters would be the product judging itself, and asking the restored server about every coin would disturb the storm. So a restore is presumed to fracture every coin that the server acknowledged after the snapshot. A reply that shows the coin passing, without a fix, withdraws the presumption. `storm-tenth` gave 235,860 distinct coins for 240,000 changes; 235,264 are expected for uniform draws among 6 million.

Wrong guesses:

| Guess | What happened | Change |
|---|---|---|
| A reply without the AN means that the server lost it. | In `races`, a reply that was sent before a fix arrived after it. It reopened one coin, which only the audit closed: `heal_seconds` was 78 instead of about 23. | Only a request that was sent after the last acknowledgement counts. |
| A coin heals as its current owner's. | A wallet woke 25 s after the restore and spent a fractured coin, which then counted as an online wallet's. | The wake time stays with the coin. |
| `ru_maxrss` is a server's peak memory. | It includes the parent's at the fork: 2,346 MB for every process, after seeding. | `VmHWM`. |

## What the first runs found in the product

- A wallet had one subscription for its first 25 s, so one in 25 missed the recovery of that server until its next poll. With 200 wallets, most coins healed in 0.2 s and the last in 11 s. It now takes both at the start.
- The first `races` run left 5 coins unhealed on the wiped server. That run had no record. The symptom matches a bug that the simulator found at the same time, in which a sweep skipped the coins saved while it ran. No run since that fix has shown it.
- After the reboot of all 25 servers in `races`, the subscriptions are gone until each wallet's next poll. The wipe 10 s later therefore heals in about 23 s, although the median wallet knows after 0.2 s.

## Coins that only the audit saw passing

One `storm-full-mobile` run reported a heal of 316 s because of 74 such coins. It kept no record, so its cause is not known for certain. Two exist:

- An issuer that had not confirmed its vote refused a ticket, and the checker took that for a loss. That was fixed after the run.
- A server stores an AN, its acknowledgement is lost, and it then recovers with the coin intact. A peer's `lookup` says that the coin passes, so the wallet never asks the server again.

Three scaled-down runs with only the restore showed neither, even without the first fix (30,000 and 60,000 wallets, up to 2% loss). With 10,000 wallets, 3% loss, two slow disks and the reboot of one more server, the second appeared. One run each, at the same time on 8 cores:

| Checker | `healed_unobserved` | `heal_seconds` |
|---|---|---|
| Without the first fix | 14 | 133 |
| With it | 3 | 147 |
| **With probes** | 0 | 40 |

Trusting the lookup was rejected, because it is the product's own inference. A probe reads the server's record and is timed at its reply, so it errs late, by up to 0.75 s, and covers causes that are not listed here.

## Seeding on many machines

A tag costs about 80 hashes and an AN one. When every role computed all tags, 60 million coins took 220 s on four-core VMs. The roles now exchange shares: 900,000 coins on 25 roles that shared 8 cores took 3.8 s instead of 35.4 s, with identical files.

## A saturated shard

**Wrong guess: that garbage collection and allocation inflate the storm's p99.** The profile of a real shard shows no collection, 7% allocation, 30% system calls and 25% scheduler. Votes waited in the same sockets as thousands of other wallets' repairs.

One shard of 100,000 wallets ran on 4 cores and the servers on 28, with 120,000 stale changes and 200 payments a second. Three alternating runs for each pair of rows; in the second pair the host withheld 9 to 22% of the CPU time.

| Variant | Storm p99, ms | Heal of all, s | Heal of 99%, s | Wallet CPU, s |
|---|---|---|---|---|
| Shared sockets | 1,454, 963, 654 | 25, 24, 25 | 11, 5, 5 | 29, 26, 26 |
| Own sockets for payments, batched others, grouped timers | 36, 46, 37 | 25, 24, 24 | 14, 11, 9 | 26, 24, 23 |
| Shared sockets | 4,574, 3,055, 1,024 | 25, 25, 13 | 15, 14, 5 | 32, 30, 23 |
| **The second row, and notices wait while repairs queue** (38b1fa4) | 125, 152, 82 | 10, 10, 10 | 10, 10, 10 | 29, 29, 32 |

In two smaller runs each, grouped timers alone left p99 near 1 s, and separate sockets brought it to 40 and 107 ms. Timers and batching together save about a tenth of the CPU time.

In the last row the replies to polls waited too, so wallets repeated their polls, about 17,000 of them over TCP. Those replies now skip the queue; one smaller run then had none over TCP.

By extrapolation from a shard of 40,000 wallets, a full storm allocates 5.5 times the live heap, and one collection takes about 2 s. The timed load therefore allows 8 times. Its effect on latency was not measured.
