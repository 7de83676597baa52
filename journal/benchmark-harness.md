# The benchmark harness

The figures here are from one 32-core machine that other jobs kept at a load average of 75 to 190. They compare parts of one run with each other and say nothing about the product's speed. [A later entry](fair-runner.md) changes the sockets, the shard sizes and the flag.

## Payments stay inside a shard

A payment between two wallet machines would need a channel for the offers, a hop inside the measured latency, and a checker that joins records from different clocks. With payer and payee in one shard, each coin's whole history is on one monotonic clock, and the checks need no merge. The servers see the same traffic, because a shard's rate is its share of the payee weight. The cost: a merchant can only be paid with its shard's coins, so 1,000 shards suit `storm-full` but would starve the top merchant of `storm-full-mobile`. The report counts such arrivals in `skipped_payments`. Payments across shards were not built.

## The checker streams

A full storm has about 25 million exchanges. The checker keeps about 100 bytes per coin and drops a wallet's evidence when its transfer or fix ends. In CPU profiles of a shard it took 6% during the `storm-tenth` storm, and 5% at 10,600 changes a second of `peak`. The rest is the wallet engine and its system calls: about 0.5 ms per change in that overloaded run. A shard holds 7 KB of live heap per wallet of 30 coins.

Streaming limited two checks. A server's return to an earlier owner was seen only for the last two generations of a coin, until the [merge](#one-rule-set). A fix is judged when it is first sent, since the record cannot tell a server that applied it and then paused from one that paused and then applied it.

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

That read waited until no coin had healed for 0.5 s and at most 4,096 were left, so a lost acknowledgement in a long tail still counted late. It now runs every 100 ms from the start, in rotation over all fractured coins, at up to 40,000 coins a second. It is called an inspection, since a probe is now an invalid fix. Opening the reply before the simulated loss would be exact, but needs the wallet's session keys, and a hook in the server would be the product judging itself. Neither was built.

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

## How many shards

With one shard per 25,000 wallets, every `settle-*` workload but one ran in a single process. Such a run of `settle-lossy`, at a load average of 57, had a payment p99 of 844 ms, a peak CPU share of 0.88 and messages that were up to 685 ms overdue, for 2.6 s in all. `settle-merchant` on 5 shards peaked at 0.83 and 89 ms, for 0.2 s. The flag's limits of 0.9, 50 ms and 0.5 s lie between those two runs. CPU share alone would have missed the first.

The default now follows wallets, rate and lost coins. More shards are not always better, because a merchant can collect only its shard's coins. The count is lowered until the expected surplus stays under three quarters of each shard's coins: 5 instead of 8 for `settle-merchant`, which then skipped no payment.

The flag cannot tell a slow shard from a starved one. At a load average above 200 it was set in runs whose peak CPU share was 0.10.

## One rule set

The live checker and `lodestone-audit` stated the same promises twice, and each had rules that the other lacked.

| Only live | Only from a record | Both, differently |
|---|---|---|
| Late rivals, holdings, the root from the owner's seed, testing the AN of a coin whose fix got no reply | Tags after a save, a ticket's epoch, expired tickets sent, unacknowledged repairs, progress without a quorum, rollbacks by any number of generations | 18 votes and one record, a repeated save without a crash, and a passing fix that relied on an earlier fix's tickets passed only live. The stricter rule was kept. |

The merged rules take plain events and import only the standard library. Which coins are fractured is a measurement, and moved to a package of its own. On a version-1 record of `smoke`, the old auditor and the merged one report the same count for every shared rule and statistic.

| Cost | Before | After |
|---|---|---|
| CPU time for that record (72 MB of text), three alternating runs | 1.0, 0.9, 1.0 s with the hand-written decoder | 2.9, 2.7, 2.7 s with `encoding/json` |
| Final audit of an unwritten coin | 1 byte from each server, which only said "pass" | A full report, whose tag must agree on all 25 |

The first version applied the 25 replies about a batch on 25 goroutines, at 650 ns of CPU time per report, most of it in cache misses and locks. They are now applied on one. That gain was not measured apart from the machine's noise.

## Probes

A server without ticket expiry passed `backlog`, because honest wallets discard old tickets themselves, and the record cannot date a fix that waited in a paused server.

- **Which coin.** A workload's coin passes on the target, or its wallet repairs it, so the target's state would show nothing. Seeding fractured coins would have changed the seed cache and the tag exchange. A probe mints its own coin and withholds the target's vote.
- **12 tickets do not test 12 approvals.** A target counts valid tickets before it asks the issuers, so a build that accepts 12 approvals still refuses 12 tickets. The probe with 13 tickets, of which one is withdrawn by a vote, is the one that reaches that count.
- **A refusal can be vacuous.** A recovery voids all tickets, and a malformed fix is refused too. Refusals in another epoch are not counted, and each run ends with a valid fix that must pass.
- **The missing `fdatasync`** lies below the fault injection, which takes a returned `Sync` for durable. Counting dirty pages with `cachestat` needs Linux 6.5, and was not tried. Syncing `/dev/null` must fail with EINVAL wherever the call reaches the kernel. It shows that the call is made, not that the disk honours it.

Violations from `go run ./internal/verify/bench/mutants`, one run each:

| Defect | Workload | Slots and notices (2037fb6) | Grants (76b3039) |
|---|---|---|---|
| Tickets never expire | `backlog` | 26 | 21 |
| 12 approvals of 13 tickets suffice | `races` | 64 | 64 |
| A sync makes no system call | `smoke` | 1 | 1 |

Each run violated only the rule that its defect breaks.

## A connection for each wallet

A whole `transport.Client` for each wallet would cost a UDP socket and two goroutines, and 25,000 of them exceed a limit of 20,000 descriptors. A wallet instead gets a TCP-only client per server on first use. What remains shared is the transport's decision to try TCP for a silent server, so the connections that real wallets would open for that reason after an outage are not simulated.

## Lost machines

A shard's coins and evidence exist only in its process, so a lost shard cannot be resumed or judged. Counting the rest as passed would hide that, and aborting wastes the run; the verdict is `INCOMPLETE`, with figures. A server role has no state that the run needs, so any process may take it over. The audit's timeout became one without progress, because a replaced machine is a wipe that the shards were not told about. This was rehearsed only with processes on loopback.

The test of a shard that never joins failed once on two cores, with its live roles dropped as silent. It left 1 s of real time between a ping and the timeout.
The first guess, a parallel test with 1,000 shards, did not reproduce it in 12 starved runs. A pause of 1.5 s across the first ping failed 17 of 20; what delayed the original run is unknown.
The test now runs in virtual time, where a timeout of 6 s proved less strict: the check at exactly 6 s never fires, so a ping interval of 6.5 s passed. It uses 5.5 s.

## The runtime's periodic collection

In a run with 140 shards, p99 rose from about 30 to 200 ms for the last 14 s of the load, long after the heal. The collector's trace showed nearly all shards
collecting then. Go collects two minutes after the last collection, and every shard had collected just before the load.
Two earlier runs with 28 shards had their worst p99 after the heal too, so the storm p99 of `storm-full`'s published runs 1 and 2 probably has this cause. A shard now has only a memory limit, which disables that timer; in the next run, with 400 shards, p99 stayed near 15 ms to the end.

## The prelude on many machines

A shard starts its prelude payments in bursts of 32, whose votes share datagrams, under a window that follows their latency (a26d148).
With `--prelude-window 2400` the 2.28 million changes took 111 s on 140 one-core machines and 106 s on 400. With the default window they took 214 s on 140.
