# Migrating the votes of the earlier rules

## The problem

Up to 4fc1787, 13 votes of one round made a record final. The current rules need 19 votes or 14 locks, and drop any vote that cannot have had those.
Applied to stored votes, they lose money. Let 13 servers have voted for a payee, 11 of them hold its record, and the payee count it as saved.
If the other 14 start first, they see 2 votes for the payee, exclude its tag, and give the coin to a rival.

Draining the fleet by hand avoids that, but 25 operators cannot verify that no vote is left, and an abandoned vote never drains.
A model reviewed the drained form. Another model [checked the automatic form](voting-check.md) below.

## The design

`internal/migrate/votes` has the rules, and docs/protocol.md states them. In short:

1. Each server takes a new incarnation, compares every block with all servers that have data, installs what the earlier rules make final, syncs, and shows a digest.
2. With equal digests in one epoch it discards the remaining votes. An ordinary catch-up follows.

The only stored progress is one mark in the store, which the conversion of an earlier format sets and phase 2 clears last.

| Choice | Alternative | Why |
|---|---|---|
| The incarnation comes first. | Migrate before it. | Only the set read shows that a disk is abandoned or foreign. An abandoned disk's vote may have been replaced by another in the same round, and would count as a 13th. |
| Phase 1 is the catch-up with other rules and all peers required. | Its own comparison of block digests. | Servers stop at different times, so most blocks differ. Sending those whole is 1.7 GB for each variant at 60 million coins. The catch-up sends differences, and already copes with slow links and full disks. |
| The digest covers every coin. | Settle only the coins with a vote. | A record on 13 servers, with 12 behind and no vote left, is not safe under the current rules: those 12 and a liar let a rolled-back holder rejoin. |
| An empty or discarded disk only says that it has no data. | It adopts all records and shows the digest. | It has no vote to settle. It recovers afterwards like any wiped server. At most 6 may do so. |
| A differing server blocks, and is named. | It overwrites its record, or the others go on without it. | Its record may be the last trace of a payment, and going on would add a fault that nobody chose. The remedy is one empty disk. |
| Old files are converted as they are read. | Convert the directory once. | That needs no second copy of the table, and no crash states of its own. Version 2's coin entries and segments are valid in version 3. |

## Why it is safe

At most 6 servers are faulty, one of which may lie.

**Every saved record survives phase 1.** A wallet saved it on 19 votes of one round or on 13 holders. The faults leave 13 such votes or holders, or 7 holders.
With no holder, 13 votes are final. With one, 12 voters are left. With two or more, 7 supporters suffice. Each comparison has the report of every server with data.
Nobody votes or changes a round meanwhile, and installing a record only turns a voter into a holder, so a later comparison sees no less.
A liar can make a rival final too. Against 13 votes that rival has at most 12 supporters, but against 7 holders it may have 13, so 7 holders rank first.

**Nothing else is installed without a certificate.** A record needs 13 supporters or a correct holder.

**A sole holder withdraws what it cannot prove.** The first version kept the earlier recovery rule: one holder with 6 voters, unless 13 intact servers refute it.
After six reboots a liar with 6 spend tokens met it, because that looks like a correct holder whose other 6 voters were rolled back. Neither history has a saved record, which keeps 13 supporters or 7 holders.

| Option for that state | Result |
|---|---|
| Install the record | The theft. |
| Install nothing | The correct holder's digest differs, and the fleet waits until it replaces its disk: 7 of 8 seeded fault runs stalled. |
| The holder returns to the earlier record | It then refutes a record that a peer may have installed on its earlier report, like a seventh fault. Rejected by reasoning. |
| **The holder turns its record into a vote** | Built. Supporters never become fewer, and 30 of 30 seeded fault runs end. The holder has lost the earlier AN, so it takes horizon 0. |

A record that 13 servers refute, or that has fewer than 7 supporters, is not withdrawn: within the bound only a corrupt disk or a running liar causes it, and the wait names the server.

**Discarding loses no winner.** The first correct server discards only after every server with data has synced the same records, in the epoch of its comparison.
From then on each of them holds every final record, and at most 6 lose it. The remaining votes are for no final record, so no wallet has saved them, and the current rules start from an idle coin.

**The two rule sets never meet.** A migrating server answers no wallet, query, proposal or anti-entropy request. Its comparison replies carry a flag, and a catch-up takes only replies of its own kind.

**A crash** repeats phase 1, under a new epoch, so every other unfinished server repeats it too. Servers that have finished report nothing, and the rest hold the records.

**One server's word discards nothing.** A server skips phase 1 only once 7 peers have finished. One of those is correct, and has seen the equal digests.
While 1 to 6 claim to have finished, a server that would still need votes to decide a coin waits, and names them. That closes a race in the first draft:
a liar shows one server a 13th vote after another has finished, and claims to have finished towards the rest, which leaves a correct server alone with a record.

**A skipped phase 1 can lose an AN:** that of a vote that won. Its stamp may be below the disk's horizon, so the server recovers again with horizon 0.
Keeping such ANs through the catch-up would spare wallets that check, but would put earlier votes inside the current rules.

## Limits

- A liar can delay the migration for as long as it runs, by withholding reports or by making digests differ. In the second case the log may name a correct server first.
- A record that the earlier fleet gave to two owners makes the digests differ. With more than 6 holders of the loser, the remedy is to revert and to resolve it there.
- An operator who cannot start even on an empty disk blocks the upgrade. The remedy is to revert, and to replace that operator under the earlier release.

## What failed

- **Message loss stalled the first version.** The catch-up repeats a range as a new attempt, which suits a quorum. With all 24 peers required and 2% of the messages lost, none of 8 seeded runs ended in 20 s.
  An attempt now retransmits its own unanswered requests.
- **Its first timeout followed the measured delay,** which includes the retransmissions. The slowest of 150 seeds then took 40 s. With 2 s, the slowest of 60 took 18 s.
- **Two seconds left a tail of 22 s** among 30 seeds, after three losses of one request. The first timeout is now four times the delay of the other peers' first replies, and the slowest seed takes 11.5 s.
- **Under the race detector,** 25 processes on 3 cores once did not serve within 60 s, and took 26 s in a rerun with links timing out; without the detector the same upgrade took 3.6 s.
  The cause was not proved. Retransmissions to a peer that is short of CPU time add to its load, so their timeout now doubles.
- **`store.Build` looped for ever** on the benchmark's votes, because a reused segment kept those of the previous one.

## Measurements

`go test ./internal/server -run - -bench 'Migration$' -benchtime 1x`, with `-migration-coins` and `-migration-servers`; one run each, in one process, on a busy machine.
One server lacks 4% of the transfers, each other of a minority another 0.1%, and 0.1% of the coins have 13 votes. The figures are the highest of any server, and include the final catch-up.

| Servers | Coins | CPU time, s | Received, MB |
|---|---|---|---|
| 25 | 1 million | 0.6 | 20 |
| 25 | 6 million | 3.8 | 111 |
| 5 | 60 million | 10.5 | 233 |

Both grow linearly, which gives about 40 s and 1.1 GB for 25 servers and 60 million coins. That size needs 66 GB of memory, and was not run.

On real processes, a fleet of 4fc1787 was killed server by server while 24 wallets raced for 36,000 coins, and 3 disks were wiped. The servers had up to 1,904 votes.
They served 3.6 s after their start. Every coin then had one owner, and no wallet had fewer than it had saved.

## Tests

`internal/server/migration_test.go`, `TestFindFinalRecord`, and the case `upgrade-settles-open-votes`. Ten safeguard markers each make a test fail when their rule is removed.
