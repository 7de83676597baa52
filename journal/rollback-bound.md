# More rollbacks than the bound

At 5d13407 a recovering server cleared a coin as soon as 13 peers, or 18 of any kind, showed nothing newer, and it asked only 14. With 25 real
servers, restoring 19 after a payment let a second wallet save the same payment, while 6 running servers held the record. Nothing was logged.

## The rule

A fence now stays while any report shows a newer record. That is worthless unless the holders are asked, so the choice was whom to wait for.

| Wait for | Result |
|---|---|
| A recovery quorum, as before | Misses the holders whenever they are not among the fastest. |
| All 24 peers | Not built: one dead server would stop every recovery. |
| Peers that this process has heard | A new process hears the fastest links first. `TestRecoveryWaitsForTheLastHolders` reverts the coin with it. |
| A fixed time after the start | Not built: every recovery would pay it while one server is dead. |
| **Peers that it or its peers hear**, for 1 s at most | Heartbeats carry the sender's live set. A peer that has been down for a second costs nothing. |

Asking 24 peers in place of 14 costs the peers more hashing. `BenchmarkCatchUp/Restored` with 20 million coins, alternating, on a busy shared machine:

| | Before | After |
|---|---|---|
| Target CPU, s | 0.34, 0.38, 0.35 | 0.38, 0.35, 0.36 |
| Mean peer CPU, s | 0.09, 0.12, 0.11 | 0.17, 0.17, 0.20 |
| Messages; message delays | 9,306; 16 | 15,426; 16 |

**A mistake.** The window of ranges shrank whenever a range took over 500 ms, and that now included the slowest peer. One peer that answered in 700 ms
drove it to 2, and 900 ranges were unfinished after a simulated minute. The window now follows the time to a quorum, and they take under 5 s.

## The way out

With the rule alone, 7 restored holders stay fenced for ever: 6 holders are below the adoption threshold, and 12 other servers cannot certify anything.

| Option | Why, or why not |
|---|---|
| An operator's command on each fenced server | Keeps the bound on lying servers whole, but needs up to 24 operators to act while the owner's money is frozen. Not built. |
| Adopt any peer's newer record once all 24 have reported | One lying server would change a coin on each server that reboots. Not built. |
| Fence a serving server that sees such a record | Would also undo a revert that happened out of sight, but hands one lying server every coin at once. Not built; it only counts and logs. |
| **Adopt if the supporters and the fenced servers are 13** | That is exactly when the record can have been saved. A lying server needs 12 others fenced at once, as after a total power loss, and the alert fires. |

The last one gives up part of a property that was reasoned but outside the trust model, in which one lying server can already make all others discard their disks.

## False alerts

The simulator requires that no server counts a conflict within the bound. Three of the first 15,000 schedules did: adoption counted
the peers' votes but not the recovering server's own, so a record with exactly enough supporters fell to the new rule. The own vote now counts.
A transfer between two peers' reports also looks like a conflict, so one counts only when a later query repeats it.
The first version exempted an adoption from that, and let catch-up adopt. Seed 74,118 of a later search then raised the alert after a total power loss: most peers
reported while still recovering, and the last one after a transfer. Only a repeated query may now adopt.

## Sparse IDs

Catch-up compared every block below the highest ID. With one coin near 2^32, a wiped server of a real 411-coin fleet took 136 s, and now takes 0.08 s
(one run each). Heartbeats to a recovering peer carry a bitmap of the sender's empty ranges, at most 8 KiB and nothing for dense IDs. It lists the empty
ranges, not the occupied ones, so that a missing bitmap costs time and never a coin. A next-occupied-block field in each reply was not built: it needs a round trip for each group of IDs.
