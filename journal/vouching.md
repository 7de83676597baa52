# One server's incarnations cannot discard another's disk

## Problem

At 3ef1663 a restore was rehearsed on an isolated copy of the fleet, and one production server was then restored from that copy. Its set had
a later ID for every server. The other 24 merged it, took their own disks for abandoned, formed a recovery quorum of discarded disks, and
agreed that no coin existed. A wrong log position, incarnation count or clock in one heartbeat was also obeyed.

## Whose word counts

Only the chosen rows were built. The others were rejected by reasoning, or by the named test with the rule removed.

| Option | Result |
|---|---|
| Discard once two peers show the ID | Gossip gives every ID 24 holders in one round trip. |
| Merge only what two peers or the ID's own server show | An ID that reached one peer before its server was wiped keeps that peer in an epoch of its own for ever. |
| **Merge from anyone, and decide only on vouched entries** | The vouch is a level on each entry, outside the epoch. |

Three things followed that the first plan lacked:

- A shared epoch no longer shows that a quorum would reveal the ID later, since peers may hold it by gossip alone. Catch-up counts only
  vouchers (`serving_with_one_voucher`).
- Sets of one epoch now differ, possibly for ever, so "send the set while it differs" would never stop. A heartbeat acknowledges the revision that it has merged.
- A relay must not announce a number merely because a quorum vouches for it now. An aborted ID can gain its vouchers after a restored disk has
  taken the same number with a lower horizon. Only the ID's own process knows that the quorum came first, so it marks the ID as established,
  and that mark spreads like a vouch. A relay thus needs no heartbeat of the target, and reads no count from a peer.

One peer could add 256 entries that no other showed, then one a minute, which left the set unbounded. [Signatures and eviction](incarnation-bound.md) have replaced that rule.

## Foreign disks

"It alone vouches for IDs of 7 servers" also fits an intact disk that was the only one to hear 7 aborted recoveries. An established ID has a
quorum of vouchers, so the rule counts only those, as of the start of the set read. With 13 serving peers it ignores the others,
so two disks from one rehearsal cannot cover for each other. A server shows its set in heartbeats only after this check.

Withdrawing every lone vouch at each recovery was rejected: vouchers that reboot one after another could each withdraw a vouch that a catch-up has counted.

## Several foreign disks

After a total power loss no peer serves, so two disks from one rehearsal vouched for each other, and the fleet adopted their records: 20 of 40 coins were lost.

An established ID has 14 vouchers, of which 8 remain after 6 rollbacks. A foreign one has at most 6. The set read therefore merges nothing
before it ends, and counts no recovering peer that holds established IDs of 7 servers with at most 6 vouchers. The 18 peers that remain have no foreign disk,
so the rule above decides as before. Ignoring a correct peer only delays the read. With 2 to 6 foreign disks, 18 other servers must run.

| Option for disks that are only ahead of the others | Result |
|---|---|
| Always discard them | Built first. It passed the existing simulator and server tests, but none rolled back across a reboot of the fleet. With 23 of 25 rolled back that far, the last holders count as foreign; the old code waited in 8 of 8 seeds. |
| Decide by the sets' inclusion | Rejected by reasoning: a foreign disk merges the fleet's heartbeats, and then includes every ID. |
| **Discard them if the fleet has reached one of their incarnation numbers, else wait for operators** | Two established IDs with one number show two histories. Without them, the sets of both cases are equal. |

The first version of the wait failed in 3 of 30 seeds: one holder had its quorum before the other's reply. A server that sees one such disk now waits
for its reachable peers, until a pass times out.

Seed 9396 failed in the simulator's checker, which assumed that a set never shrinks. It now accepts a larger set whose epoch was synced.

Not covered, by reasoning:

- A disk with established IDs of fewer than 7 servers is not recognized. That needs a rehearsal that never served, or one cloned from memory images.
- Beyond the bound, holders whose replies 19 servers miss are discarded as foreign, with an alert and a copy.

## Keeping discarded data

A copy would take seconds for 2.5 GB, on the path of every second restore of one snapshot. Segments are replaced by renames, so hard links keep
their content once the log is switched. The documented disk has no space for two tables, so a checkpoint removes the links before it would fill the disk.

## Clocks

Following the second-highest peer leaves one clock ahead for ever, and that is usual: after a power loss, the first server to start leads.
Wallets store the highest stamp of a vote, so a lead of 10 minutes would add 2.4 million needless repairs to every reboot. A leading clock
therefore pauses, and a wallet stores a stamp that leads by over 5 s for its own server only.

A wallet polls two servers. With one wrong clock among them, each answer made the audit due again: once because it was past the due stamp,
once because it was far before it. An audit now needs two servers.

## A horizon that the simulator refuted

One of 40,000 schedules left a wallet relying on a lost AN. A discarded disk held the only copy of a newer record, and the server rejoined at the older
one. Only a coin that stayed fenced reset the horizon; any reverted record now does (`rejoined_record_below_horizon`).
