# Real faults under load

The target: every stalled payment is saved within 3 s of a quorum serving again, and the checks pass.

## Admission after a power cut

Three runs used 12, 20 and 12 wallet machines, by [the method below](#method). All passed their checks without a failed payment, and all flag the wallet processes as the limit.

| Run | Code | Load, s | Payments | Faults | Record |
|---|---|---|---|---|---|
| A | 7a6263c | 240 | 349,474 | Every kind | `lodestone-audit` passed all 12 files. |
| B | 5ce3198 | 100 | 145,283 | Power cuts to 1, 6 and twice 25; 13 servers partitioned | It passed all 20 files. |
| C | 0704c05, with and without the fix below | 162 | 235,696 | Six power cuts to all 25 | Live checks only. |

**Run A gives checks but no times:** its report was not copied off the machines, and only its summary remains. Three of its faults were weaker than planned.
Its power cuts left the witnesses in place, so they caused no recovery. The machine was replaced after the load, before the final audit.
The slow disk again has no evidence, and its server missed the rolling restart.
The logs show the other faults: `no space left on device`, links lost in each partition, a discarded foreign disk, and the succession on the other servers.

In run B every start logged a recovery. The partition's stall was 2.7 s, and its coins settled in 4 s. **The power cuts stalled payments for 14.0 and 11.9 s.**
Nine tenths of the backlog were saved within 3 s, and the rest at a steady rate afterwards, on an idle fleet.

A gate takes its first rate from the ballots that its server has served. Just after a start those may be none, which gives 20 a second.
It spaced its refusals' retries by that rate, up to 16 s ahead, although the overload lasted 3 s. A delay is now at most 250 ms plus half the limit's duration (4b8e9ac).
In run C the servers restarted with each version in turn, 7 s after each cut, and logged a sample of their refusals:

| Version | Stall, s | Longest delay, s | Gates at up to 40 a second | Gates with a delay over 3 s | Settle, s |
|---|---|---|---|---|---|
| Before | 13.2, 12.7, 13.5 | 9.5, 9.0, 10.3 | 3, 8, 9 | 3, 8, 9 | 4, over 12, 9 |
| After | **6.3, 4.5, 5.2** | 2.0, 1.6, 1.7 | 1, 5, 7 | 0 | 6, 4, 9 |

**The 3 s are still missed.** The backlog of about 36,000 changes takes 2 to 3 s at the 12,000 to 26,000 a second that the fleet saved, and a refusal adds up to 2 s.
A better first rate would remove most of that; it was not tried.

- In a sustained overload in virtual time (9,000 payments, four seeds), the bound changed 13.0 to 13.6 s into 13.0 to 13.5 s, with a fifth more requests for admission.
  That fleet did not reproduce the stall: its links have no queue during a recovery.
- **On one CPU-starved machine the bound looked worse in four of five pairs:** 37, 28, 12, 17 and 10 s before; 23, 52, 26, 29 and 13 s after.
  Its servers took up to 10 s to serve, and other programs shared the machine. More retries may cost a fleet that has no spare CPU.
- Runs with the same rate once gave 5.1 and 8.0 s (next section), with fewer wallet machines and before [the admission timeout](#stalls-behind-a-router) became constant. Which of those hid this stall is not known.

## Wire version 3

One run of 200 s at 2985757, by the method below, with live checks and no record: 291,330 payments, none failed, and no violation, lost or unhealed coin.
**All three stalls missed the 3 s.** The wallet processes were saturated for 23.5 s, and lagged by up to 4.9 s.
After a power cut to all, the servers started within 1.5 s of each other. Partitions lasted 5 to 7 s. The quiet p99 was about 25 ms.

| Fault | Stall, s | Worst p99, ms | Settle, s | Evidence |
|---|---|---|---|---|
| Power cut to all 25 | **5.1** | | over 11 | No status port answered. |
| The same, 24 s later | **8.0** | | 6 | The same. |
| 13 servers partitioned | **5.1** | | 6 | Fewer than 13 answered. |
| Power cut to one | | 37 | 2 | Its status port was silent. |
| Power cut to six | | 177 | 3 | Status ports were silent, and 15,725 coins fractured. |
| 12 servers partitioned one way | | 170 | 6 | The same, with 14,316 coins. |
| 6 servers cut off from 7 others only | | 74 | no fracture | They logged 77 lost links. |
| Full disk, slow disk and clock steps | | 64 | 2 | `no space left on device`; two clocks an hour off. The slow disk has no evidence. |
| Rolling restart, 1 s apart, while the next row's machine was missing | | 32 | | The 24 surviving machines noted their restart; none logged a recovery. |
| Replaced machine | | 76 | 19 | It reported over 5 million coins without an AN. |

### Open

- **The stalls are not traced.** Nearly all stalled payments were saved within about 4 s. The last ones ended 5.1 s after the quorum twice, and about 5 s in the earlier run.
  After the second cut, some payments that had arrived over 12 s ended together, 5 s after the last of them, while later ones were prompt.
  The [timers below](#stalls-behind-a-router) have been fixed since.
- Loopback did not show that tail: 2.1 and 2.2 s with 1,500 wallets and 300 changes a second on five cores. There a killed process closes its connections.
  With a record the wallet process was saturated, and the stalls were 4.8 and 4.5 s.
- After the first cut, one server served 3.2 s after the other 24, and four coins were still fractured when the second came.
- One wallet shard took 15 s to finish after the load, although the replaced server had healed before.

### Stalls behind a router

The tests' router dropped packets silently for 2 to 10 s, 16 times for each row. At random times in each outage, 16 wallets with their own sockets
started a payment of 1 coin (UDP) or 40 (TCP), half of them with open connections. There was no other payment, but five such fleets shared six cores.
Each cell is the median / maximum of 128 stalls in seconds, from the end of the outage or from when 13 servers served. The medians are the higher of the two halves'.

| Outage | 1 coin, before | After | 40 coins, before | After |
|---|---|---|---|---|
| The wallets are cut off | 0.5 / 1.1 | 0.5 / 1.1 | 0.6 / 1.6 | 0.6 / 1.3 |
| The same, with SYNs after 1 and 3 s, as before Linux 6.5 | 0.5 / 2.7 | 0.5 / 1.2 | 1.2 / 3.0 | 0.8 / 2.1 |
| 13 servers are cut off from wallets and peers | 0.6 / 1.6 | 0.6 / 1.3 | 0.8 / 2.4 | 0.7 / 1.4 |
| The same while 9 others are down, so that saving needs the peer links | 1.1 / 2.8 | 1.0 / 2.5 | 1.6 / 4.4 | 1.0 / 3.0 |
| All 25 are killed behind the router's filter | 0.9 / 2.5 | 0.8 / 2.0 | 1.1 / 2.5 | 0.8 / 1.8 |

Another run after the fixes, of 14 outages, had maxima of 1.5, 1.1, 1.3, 2.7 and 2.0 s for 1 coin, and 1.7, 2.1, 1.5, 3.2 and 2.4 s for 40.
The fixes were measured together, except for the first, which these runs never reached. Each has a test that fails without it.

| Timer | Fix |
|---|---|
| A wallet whose last reply had demanded admission asked one server, and doubled its timeout up to 16 s. In virtual time, outages of up to 7 and 16 s gave stalls of up to **5.1 and 8.8 s**. | The timeout is constant, and a late answer still counts: **0.9 s**. That is at most two datagrams a second for a transfer. |
| A dial failed 2 s after its third SYN, and a backoff of up to 1 s followed. So did one after a peer link's dial. | A wallet's dial ends after 3.5 s instead of 5, and a backoff includes the dial's time. |
| A wallet that had moved to TCP sent no datagram until that dial had failed, apart from pings. | A dead connection ends the preference. |
| A large payment took the wait for a new connection for a queue, and waited twice as long again for a 19th vote. | After a pass without a quorum it does so only on a slow link. |

- **Wrong guess: that a large transfer waits for `streamReplyTimeout`.** A connection that has carried a reply is replaced after 1 s, and a restarted machine resets it.
  Only one that dies before its first reply waits for 5 s, which was left as it is.
- The admission timeout is the best candidate for the real tails: it is the only timer found that reaches 5 and 8 s, and an idle wallet remembers the overload after an earlier fault.
  That is not proved. The real run has no record, and its wallet processes lagged by up to 4.9 s.
- Ballots are now 0.8 to 1.2 s apart in an outage, and up to 2 s after late replies. That was left, since it is already the main load on a returning fleet.
- Traces of the fourth row show two remaining waits. Peer links return up to about 1.5 s after the partition, and the passes are by then 1 s apart.
  A large payment that is still in its first pass waits twice the age of its last transmission.
- **An outage multiplies the load.** In a loopback run with 20,000 wallets and 500 payments a second, requests grew within 7 s of a reboot of all from 12,500 to 78,000 ballots a second,
  and from about 1,000 to 57,000 polls. With a record on six cores the wallet process never caught up, so that run says nothing about timers.

### Tails that followed a timer

Each fix has a test that fails without it. The times are virtual.

| Seen | Cause | Fix |
|---|---|---|
| Seed 680 settled in 16.5 s. | The timeouts for one silent issuer's ticket doubled, and held the run. | They no longer double (5e5cf42): 9.7 s, measured with the next fix. |
| A wallet left a dead relay after 12.5 s. | Only a subscription reports a lost relay, and only one that has sent the grant. | At any other relay the announced wait is at most 1 s (5e5cf42): under 5 s. |
| A wipe after two reboots of all servers settled in up to 14 s. | The second reboot lost the new subscriptions before the journals had them. The servers pushed under earlier polls, which the wallets had closed. | Those stay open after an outage (2985757): within the target of 4.1 s in 24 variants, of which 5 had missed it. |
| Seed 20062 settled in 6.6 s, at the wallet's next poll. | A grant that had been repeated during a partition lapsed just after it. | A server restarts its repeated grants when peers return (f810c3d): 1.9 s. |
| Seed 584 settled in 5.2 s. | Two peers restarted between the passes of a set read, which then waited 3 s. | The second pass replaces the first (f810c3d): 2.3 s. |
| Seed 680 took 11.1 s after an unrelated change. | Four lost polls doubled the primary's timeout, although the backup answered. | The first two moves then have no backoff (7a6263c): 9.8 s. |
| Seed 680 took 15.05 s once signed replies drew no nonce, which shifted the servers' random numbers. | The check of a refused coin needed all 13 serving servers, and lost three packets of one. Its timeouts doubled, and it did not ask the 12 recovered servers again. | That check ends at its first timeout if it has a quorum, or a server does not serve: 10.15 s, and 9.6 or 10.65 s in other random streams. Ending only the doubling gave 12.1 s. |

Seeds 20001 to 20600 had one miss before the last three fixes. Seeds 21001 to 21800 had none at f810c3d.

- Wrong guess: that wallets without a key coin stay unsubscribed after a reboot of all. The traced one polled again by itself.
  One reboot and a wipe showed no tail, so the 19.8 s of [the audit](audit-wire-version-3.md) may have another cause.
- A wallet whose two subscribed servers both fail during a repair still waits for the announced time.

### An earlier run

Its power cut left the witnesses in place, so the servers did not recover. It ran at 636c2d9, by the method below, with live checks and no record: 552,729 payments, none failed, and no violation, lost or unhealed coin.

| Fault | Result |
|---|---|
| Power cut to all 25 | Stall of about **5 s**, not traced. No coin was fractured about 3 s after 13 servers served. |
| Partition without a quorum | Stall of 2.2 to 4.2 s; the end of the partition is known only to a second. |
| Power cuts to one and six; one-way and partial partitions; slow disk; clock steps of an hour; rolling restart | Checks only. |
| Full disk | The server exited with `no space left on device`. |
| Foreign snapshot | Only that server discarded its disk. It served after 2.0 s, and the tracked coins healed in about 36 s. |
| Replaced operator | The other 24 adopted the succession, and the tracked coins healed in about 24 s. |

A replaced machine was not run.

## Wire version 2

**The checks passed in all five runs. The 3 s were met after a partition (2.8 s) and missed after a power cut to all 25 servers (4.2 and 3.4 s).**
Those are the figures of run 5, the only one with all seven fixes below.

## Method

`external-faults` (6 million coins, 200,000 `independent` wallets, 4,000 changes a second) ran on 25 [plain servers](../docs/benchmark.md#faults-from-outside)
and 8 wallet shards. Each had its own AMD EPYC VM with 4 cores. The VMs' traffic passes through tunnels that use those cores, and their processors differ in speed by up to a factor of 2.

| Run | Code | Load, s | Payments | Record |
|---|---|---|---|---|
| 1 | 1e623cb | 380 | 552,846 | Written; `lodestone-audit` passed all 8 files. |
| 2 | debd3ef with fixes 2 and 3 | 250 | 363,626 | Live checks only. |
| 3 | d8025a2 (fixes 1 to 3) | 100 | 145,241 | Written; `lodestone-audit` passed all 8 files. |
| 4 | f2a4e01 with fix 4 | 380 | 552,846 | Live checks only. |
| 5 | b228dd2 (all fixes) | 105 | 152,629 | Live checks only. |

No run had a violation, an unsaved payment, or a lost or unhealed coin. **Every report flags the wallet processes as the limit,** for 7 to 47 s of a run.
Writing the record slows them further, so runs 1 and 3 do not compare with the others. Other changes landed between the runs, and no fix's gain was measured alone.

A wallet machine read each server's status four times a second.

- **Stall** runs from when 13 servers showed `serving` there until the last save of a payment that arrived before (`last_save_s` in `series`).
- **Settle** runs from when all 25 did until the first second without a fractured coin. "Over" means that the next fault came first.

Without a record, the start of the load is known to about 0.5 s, and so is a stall.

| Fault | How | Evidence |
|---|---|---|
| Power cut | Processes killed without closing their connections, and unsynced writes dropped. The start, 5 to 10 s later, has no witness and a cold page cache. | The status port stopped answering; in run 1 each start logged `recovering`. |
| Replaced machine | The VM destroyed, and a new one started with an empty disk about 40 s later. | It reported 6 million coins without an AN. |
| Partition | 12 or 13 servers cut off from the others and the wallets for 10 s. In the one-way case only what they sent was lost. | 13 or 12 servers answered. |
| Slow disk | 20 operations a second on one server, for 14 to 20 s. | Over 11,000 messages waited for a sync, against under 30 before. |
| Full disk | Filled on another server at the same time, then freed, and the server started again. | In run 1 it exited with `no space left on device`, and then recovered 70,789 coins. |
| Clock steps | Two more servers stepped by an hour in opposite directions and back, at the same time. | Their status showed those times. |
| Rolling restart | SIGTERM and a start for each server, 1.6 s apart. | 25 separate absences; in run 1, none logged a recovery. |

## Results

Faults that leave no quorum, as stall / settle in seconds:

| Fault | Run 1 | Run 2 | Run 3 | Run 4 | Run 5 |
|---|---|---|---|---|---|
| 13 servers partitioned | 13.2 / over 24 | 2.7 / 4 | 8.1 / 10 | 2.2 / 3 | **2.8** / 5 |
| Power cut to all 25 | 8.2 / 60 | 5.0 / 19 and 5.3 / 38 | 20.7 / 26 | 9.9 / over 28 | **4.2** / 24 and **3.4** / 24 |
| The same while a replaced server lacked 3.7 million ANs | | | | 6.2 / 37 | |

In run 5 the median stalled payment was saved within 1.7 s of the quorum. Run 4's first power cut coincided with a low-priority analysis of an earlier record on the wallet machines.
Run 1's 60 s include part of the rolling restart.

Faults that leave a quorum, as the worst p99 of a second in milliseconds / settle in seconds. The quiet p99 was about 15 to 60 ms.

| Fault | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Power cut to one server | 81 / 3 | | | 62 / 2 |
| Power cut to six | 296 / over 20 | | | 168 / 5 |
| Slow disk, full disk and clock steps | 121 / 7 | | | 46 / 2 |
| 12 servers partitioned | 808 / over 24 | | 985 / 20 | 919 / 11 |
| 12 servers partitioned one way | 966 / over 25 | 1,062 / 13 | | 903 / 7 |
| Rolling restart | 44 / 4 | | | 28 / 1 |
| Replaced machine | | 94 / 42 | | 297 / over 13 |

## Causes and fixes

Each fix has a test that fails without it.

| | Seen | Cause | Fix |
|---|---|---|---|
| 1 | After a power cut to all, 360,000 queue entries drained at about 6 grants a second on some relays. | A relay learned its ambient queueing only with an empty queue, and a restarted one starts with its restored subscriptions queued. The VMs' ordinary queueing held its windows at the minimum. | It also learns while its windows are near the minimum (5bf04b1). |
| 2 | A payment was not retransmitted for 14 s. | A grant, pushed 7 s after a poll whose answer was lost, counted as a round trip. | A notice with a grant gives no sample (b17629c). |
| 3 | Ballots were up to 4.5 s apart by design. | The last timeout of a pass and the backoff after it added up. | At most 2.25 s (d8025a2). |
| 4 | Timeouts of 16 and 23 s, after fix 2. | Other replies that a partition had delayed stayed in an idle wallet's estimate. | An estimate older than 5 s is bounded (5433050). |
| 5 | A repair on the wallet's own relay waited 21 s. | It queued with the restored subscriptions, many of which their wallets had replaced. | Those have a lower priority (2692d8d). |
| 6 | A payment with 17 replies waited 2 s more to ask for its confirmation. | Passes that recovering servers had refused lengthened the waits for a split vote. | Only passes with a quorum count (e28440c). |
| 7 | A payment took 32 s, with two transmissions unanswered. | It had a 15 s timeout, 3 s after a partition ended, which is too soon for fix 4. | A ballot's timeout allows for at most 0.8 s of queueing (b228dd2). |

Fix 2 was first taken for the whole cause of long timeouts. Run 3 showed that it was one source of late replies among several, which led to fixes 4 and 7.
In fixes 4 and 7 the timeouts were seen in the record, and the late replies behind them are inferred.

## Open

- Run 5 has no record, so its remaining 0.4 to 1.2 s after a power cut are not traced. The last server served 3 s after the 13th, and the wallet processes were saturated for 7 s of the run.
- After each power cut of run 5, fewer than 100 coins were fractured 10 s after all served. The last 4 and 13 took another 14 s or so. That is not traced either.
- A power cut to all servers synchronizes the wallets' polls. They then arrive in waves of up to about 80,000 a second, where the mean is 16,000.
- Subscriptions do not move back after a partition. Servers held 8,000 to 36,000 each afterwards.

Not run: a record of the final code or of a replaced machine; the faults that leave a quorum on the final code; a one-way partition in the other direction, or of 13 servers;
the disk and clock faults separately; more than two samples of any fault on one version.
