# Fixes during a catch-up

## Problem

A restored server took no fix until it had loaded and compared its whole table, so a heal took the sum of the load and the installs.
Relays held 850,000 coins when the [full storm's target](earlier-time-breakdown.md) began to serve. Across continents, the first install also came
two more round trips after that: one for the news and the fix, and one for the ticket check.

## Options

| Option | Gain | Why, or why not |
|---|---|---|
| Compare summaries of the segments first, and adopt records in an overlay above the unloaded ones | Any fix installs after 70 MB are read. | Not built. It needs a new segment format, a second comparison without tags, and an overlay in the log. It also serves on tags that no peer has confirmed. |
| Answer a fix at once, and apply it when its coin is compared | The same, with no new format. | Not built. The reply would show a result that is neither known nor synced. |
| A relay sends only fixes below the target's progress | No queue at the target. | Not built. A fix of k random coins is ready with probability x^k at progress x, so a host's verification would not overlap. |
| **Verify and check a fix at once, and install it when its coins are compared** | Everything but the install and the reply overlaps for any fix. Those overlap as far as the coins' IDs allow. | No change to a format, a message or a recovery rule. |

The first option was the plan. The chosen one reaches the same bound, the longer of the load and the installs, if fixes have few coins or ascending ones.
For a fix of many random coins, the installs follow the load. The server still answers nothing else until it has compared every coin.

## Design

1. Once its incarnation is established, a target in catch-up gives its relays an allowance. It accepts only fixes that it has pulled.
2. It opens, verifies and checks them as when it serves.
3. A request whose highest approved coin is not yet compared waits in a queue by segment. Its coins are added to its relay's allowance, so that the flow continues.
   The allowance is 0 above a million deferred coins, and a new epoch drops them all.
4. Under the writer lock, the target checks again that every block up to that coin is compared. It then applies the unchanged table of fixes, syncs and replies.
5. A relay's timeout for a forwarded fix starts when the target serves. A new epoch ends it at once.

The benchmark counts a coin that was fixed early as healed only once the server serves.

## Figures

One run each, on 14 cores of a busy machine, without the final audit. The two builds differ only in this change. Times are seconds from the process start.

| Workload | Load | Heal without | Heal with |
|---|---|---|---|
| `cold-volume-tenth`, with 22 s of load | 4.8 | 5.84 | 5.48 |
| Half its coins and 60,000 wallets, at 30 MiB/s | 4.0 | 4.54 | 4.27 |
| Five continents, 3 million coins, 60,000 of them stale | 0.2 | 3.26; 99% in 3.26 | 3.35; 99% in 2.98 |
| `continents-tenth`, with 24 s of load | 0.3 | 5.48; 99% in 4.52 | 7.70; 99% in 5.50. Its quiet p99 was already 6.6 s. |
| The same again | 0.2 | 7.00; 99% in 4.63 | 5.97; 99% in 3.86 |

On the slow volume the heal is 1.15 times the load, from 1.23. Across continents, 99% healed 0.3 and 0.8 s sooner in the two undisturbed pairs. A tail of up to 2.4 s, in both builds, hides that in the total.
At a tenth of the size the installs are short. The gain at full size, and on four cores, was not measured.

## Why it is safe

**Claim.** An early install has the result that it would have had as the first step after the catch-up.

1. **The coin's state is final.** A catch-up applies its rules to each block once for each incarnation, also across epochs, and a server that does not serve takes no ballot, certificate or query result.
   So only a fix changes a compared coin before the server serves. A new recovery forgets all progress in the same hold of the writer lock that ends the phase. A migration accepts no fix.
2. **The approval is as strong.** `Fix.Apply` still requires 13 issuers' yes, the current epoch, and a time before the tickets expire, all at the install. A deferred request may share an earlier deadline, never a later one.
   The wait adds nothing that a slow installer could not: a transfer after the yes is either in the compared state, and the fix is superseded, or is a missed transfer.
3. **No comparison reads a changed block.** An attempt reads its own blocks under its range's mutex, after it has dropped the finished ones, and no block finishes without that mutex.
4. **Peers learn nothing new.** The server's reports stay fenced until it serves. A fix can only add a record that 13 servers have vouched for, and never clears a fence.

What is new is a confirmation from an incarnation that may never serve. The wallet stores it with the incarnation's number and the reply's stamp t, and forgets it at any later recovery whose horizon is at most t.
The number is established, so wallets hear of every later one. The clock starts above the disk's stamp, and a catch-up stores no higher stamp, so t exceeds this incarnation's horizon.

| What follows the reply | The next horizon | So |
|---|---|---|
| A crash, or a second restore of the same or an older disk, or of a copy from mid-recovery | At most this disk's stamp, below t | The wallet repairs again. |
| The restore of a newer disk, whose stamp may exceed t | That disk is abandoned, since it lacks this vouched ID, and takes this incarnation's horizon. | The same. |
| A failback to a first machine whose process was paused or has its witness | It serves until a peer shows it this ID, and then recovers with horizon 0. | The same. |
| The load finds a damaged segment | 0. No commit succeeds from then on, so no reply shows that segment and the server does not serve. | The same. |
| A discarded disk's catch-up loses an older AN | 0 | The same. |
| The server serves, and a later snapshot is restored | Possibly above t | That snapshot's stamp follows the install in the log, so it has the AN. |

A lying source cannot finish a block: that still takes a recovery quorum's digests. It can delay the lowest block, and so all later installs, as it could delay serving.
A lying relay can replay valid fixes; the target refuses them above two million deferred coins.

An early fix can raise a generation. The [rollback alert](bugs/double-spend-without-alert.md) subtracts that like an adoption, or it would be false.

## Tests

The simulator now also starts servers whose segments load in the background, corrupts a segment, and restarts the node when the load finds that.
It requires that an early fix hits only a compared coin, and that its reply names a synced, established incarnation. Its checks of horizons, tickets and dropped ANs apply unchanged.
The traces are in `traces_early_fix.go`: a held comparison, expired tickets, a transfer or a new epoch while a fix waits, a crash, a second restore, a snapshot from mid-recovery, a failback, a discarded disk, damage, a lying source and the alert.
Of the first 2,000 seeds, 69 installed a fix early, 10 then crashed before they served, and 25 found damage in mid-recovery.
