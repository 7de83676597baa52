# Regulators that starved the heal, and the tail of a slow relay

## Problem

In [three full storms](earlier-time-breakdown.md), one relay sent its notices 9 s after the others, and once the target installed 57,000 coins a second for 12 s with an empty queue.
Both machines had 40 to 60% of their CPU time withheld.

`internal/verify/settle/storm_test.go` reproduces this in virtual time. Each server has one core with service times, payments take 30% of it, and each wallet has one fractured coin.
A machine stalls in random slices of 30 ms on average. Every figure below is one deterministic run, unless it names a cluster.

| Seen | Cause |
|---|---|
| The stalling relay's pacer fell to its floor of 78 a second, and it sent about 15. | Its own links' queueing counted, although fewer repairs do not shorten a stall. |
| No backup helped it. | It divided its backlog by the nominal rate, and so never announced a lag. |
| The stalling target's allowance fell to 2 coins for each relay. | The same signal. A small window also shrank once for each use, long before the queueing could react. |
| On a cluster, the target took 2,000 fixes during its catch-up. | The catch-up's own messages fill the bulk class, so the allowance was at its floor. |
| On a cluster, relays sent 7,000 notices a second beside an idle core, and took 4 s to regain that after a pause. | A full hold counted as queueing and lowered the rate, which then grew additively. |

## Decision

- **A server's own queueing counts only as a standing queue:** its minimum over about 200 ms, without the bulk class during a catch-up.
  The signal of the whole fleet is unchanged, since that is what payments see, and its limit already follows the quiet queueing.
- **A full hold scales the credits, and leaves the rate.** After its slow start the rate grows with its square root.
- **Backups claim exactly what a primary has not reached.** Both know a wallet's random ID, so the primary serves in that order, and one byte in each direction says where it is.

| Heal time, s; 40,000 wallets, service times of 6 times the real ones | Before | With the claims | And the standing queue |
|---|---|---|---|
| No stall | 1.2 | 1.3 | 1.3 |
| One relay stalls for 60% | 12.5 | 4.0 | 2.1 |
| The target stalls for 38% | 2.8 | 2.2 | 1.9 |
| Eight relays stall for 40% | 2.6 | 2.1 | 2.1 |
| One wallet machine of 28 is slow | 2.1 | 2.2 | 2.0 |

The payments' p99 stayed within 3 ms in the first four rows. The slow wallet machine is busy with its own payments, and the other wallets do not wait for it.
With all changes, 8,000 wallets at 16 times and a stalling relay healed in 2.9 s, from 21.8. What remains are the repairs that this relay had started.

The changes to the hold and the catch-up were measured only on a cluster, together with a cheaper fix: `storm-full` went from 13.6 to 11.1 s, and its tail was 0.05 s.
The pacers reached 13,000 a second in 2 s, the relays' holds stayed full, and the target was the limit. It answered 94% of payments in time, down from 97%.

| Option | Outcome |
|---|---|
| Backups notify all wallets of a lagging peer, as before | Replaced. Most have repaired already, and each such notice made a wallet poll the slow relay. |
| The primary sends each backup a list of wallets | Rejected on paper. It needs a new message, which a separate relay would have to route. |
| The primary forgets claimed wallets | Rejected. One whose backup cannot reach it would wait for a poll. It sends a plain notice after 2 s, which a wallet declines without polling. |
| Throttle to the floor, and take the remaining delay as a new baseline | Rejected on paper. Each probe costs about 1.5 s, and a real overload looks the same at first. |
| A higher floor | Rejected. A target that installs 5,000 coins a second needs the low one. |

## A target that payments alone saturate

On a cluster, a target with 54% of its time withheld [healed in 74 s](separate-relays.md#on-separate-machines). Its queue stood above the limit without any fixes, so the allowance stayed at its floor.
Virtual time shows the same with 30,000 wallets: such a target misses ballots faster than the floor repairs them.

The target now learns the queue that remains near the floor, and its limit includes twice that queue. Nothing changes for a target whose allowance never falls so far.
That is the option which the table above rejects on paper. The probe does cost a second, but the alternative was no heal at all, and in an overload of the whole fleet the pacers still yield.

| Time withheld from the target | Before | After |
|---|---|---|
| 68% | 99% in 19.4 s, and 194 coins left after 30 s | 99% in 10.4 s, and all in 11.7 s |
| 75% | 6,028 coins left after 30 s | 99% in 20.7 s, and 20 coins left after 30 s |

Payments had a p99 of 60 ms before and 76 after in the first row, and 1.4 s both times in the second, probably from [the gate](#a-storm-closed-the-payments-gate). It has not run on a cluster.
A floor at a fraction of the best install rate was rejected on paper, because a target that is saturated from the start never shows a good rate.
A later check found that the learned queue [outlasted its cause](late-fixes-check.md#a-target-kept-its-raised-limit).

## A storm closed the payments' gate

The first row's p99 later rose to 1.2 s. **Wrong guess: the allowance.** A bisection pointed at cheaper results, which could only have shifted the timing.
A trace showed ten servers' sockets with a standing queue for 100 ms, after the pacers had overshot. Every gate then limited payments to 0.9 of their rate, and took 4 s to clear the refused ones.

A gate should ignore a congestion in which repairs outnumber ballots. It counted repairs by their requests, and a pushed repair has none.
It now also counts the tickets that its server issues, 13 for one repair. Counting the fixes that arrive was rejected, since anyone can send those.

| Seed | Payment p99 before, ms | After | Healed before, s | After |
|---|---|---|---|---|
| 1, the test's | 1,280 | 114 | 9.1 | 9.7 |
| 2 | 1,309 | 59 | 11.1 | 6.5 |
| 3 | 36 | 35 | 9.8 | 10.9 |
| 4 | 42 | 42 | 8.3 | 8.9 |

The runs before also lack two unrelated changes. The test now limits that p99, and fails at 1,223 ms without this change alone.

## Polls

On the cluster each server got 10,000 polls a second in the storm, against 6,400, and the target up to 20,000. A datagram costs it as much as eight fixes.

| Cause | Fix |
|---|---|
| A keepalive drew news of the recovery, and its wallet then polled for a notice that was already queued. | No news while a long queue of those notices leaves. |
| A wallet that heard of the recovery in its backup's answer went on polling the target. | It leaves the target. |
| A relay announced the delay at its rate limit, which a full hold halves. | It announces the measured one. |

With 30,000 wallets, the polls of a 5 s heal fell by a fifth, and those that the target had to answer from 350 to 41. The heal time did not change.
One cluster run also had a tail of 2.3 s from wallets that the target served as their primary. Those now count as its lag.

## Other fractures

**Wrong guess: that they waited in the relays' queues.** The benchmark ended one when its wallet saw the result, which a relay defers until the next poll.
It also took an early fix's reply for the end of the target's outage, and so counted the ballots missed in the catch-up among them.
The target's own gauge showed 50 fractured coins after the heal, where the benchmark counted 2,400. The storms in virtual time check those coins too.

## Waits that generated workloads found

| Seed | Cause | Fix |
|---|---|---|
| 77101, on real processes: 32 coins waited 16 s | A primary restarted, and a partition dropped the keepalive to it. The one to the backup relieved that of its charge, so neither announced the next recovery. | Only a poll that is repeated until its answer relieves a backup. |
| Overload 5: four coins waited 14 s | The timeouts of a single proof doubled from the delay of the overload. | At most 2 s for one datagram. The tail fell from 5.9 to 0.6 s. |
| 680 | With exactly 13 issuers, a silent one kept the others below the quorum that ends the doubling. | Twelve suffice. |

Seed 7006 settled in 3.8 s on 14 cores, against its target of 8.7, and virtual seed 3081 in 6.3 s against 8.9. Neither earlier miss was traced.

**Left alone:** a wallet repeats a pushed repair if its result is lost with a change of key coin, or does not fit the answer to its poll. The coin is healed by then.

## On real processes

One run each, on 14 cores of a machine whose other 18 were busy. These do not compare with figures from 32 cores.

| Workload | Result |
|---|---|
| Seed 77101 | Settled in 7.5 s, from 22.4, with a tail of 0.8 s. The cores were saturated, and its target of 4.2 s is still missed. |
| `wipe-tenth` with 2.4 million coins | 8.6 s, on about 10 cores. The pacer held the rate, at a payment p99 of 61 ms against a quiet 14. A wallet takes 360 µs, of which hashes are an eighth. |
| `phones-tenth` | 4.0 s: start-up 2.0, bulk 0.7 and tail 1.4. The tail was not traced. |

## The installer's queue

No link shows the fixes that wait inside the target. On a cluster the allowance therefore stayed at its cap of 130,000 coins, three times what the path needs, and votes waited up to 47 ms behind bursts of fixes.
An empty task now measures the wait of the verifiers and of the installer. Its minimum over 200 ms has the same limit as the links' queue, 35 ms.
It acts only above the first allowance, since the release of deferred fixes fills that queue too.

A model that checked the [fading of the learned queue](late-fixes-check.md#a-target-kept-its-raised-limit) found a second flaw. The learned queue also faded while its cause lasted,
so the allowance never left its first value of 1,200 coins. It now fades only while the queue exceeds 1.5 times the learned one, which means that repairs have lengthened it.
A constant delay never showed this, because a link takes it for a route within a second.

`TestAllowanceKeepsATargetBusyBehindAShortQueue` is a fluid model of 30 s. The first change decides its first row, the second its last, and both the third.

| Fixes wait for | Other traffic's queue | Capacity used, before | After | The fixes' own queue, before | After |
|---|---|---|---|---|---|
| The installer | None | 100% | 100% | 358 ms | 38 ms |
| The links | None | 100% | 100% | 35 ms | 35 ms |
| The installer | 360 to 440 ms | 1% | 87% | 0 | 99 ms |
| The links | 360 to 440 ms | 1% | 24% | 0 | 10 ms |

The last row still cycles: repairs fill the raised limit, the learned queue fades, and the allowance falls to its floor to learn it again.
At a steady rate the two queues look the same, so only such a probe separates them.

| Rejected on paper | Why |
|---|---|
| A floor in coins a second | The queue of a slower target would grow without a bound. |
| Fading at a constant, slow rate | An ended queue would raise the limit for 10 s, and a lasting one would still be forgotten. |
| Learning from any cut that leaves the queue unchanged | Each test must wait for twice the queue, which costs as much as the cycle. |
