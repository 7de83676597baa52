# Checking the voting rules against a server that lies

The earlier checker ended a run, without failing, once the faulty server had completed a quorum, and excused a vote whose round was raised by 1.
[Voting with locks](voting-with-locks.md) promises both cases, so both exemptions had to go. So did the one for a stale process's vote.

## When is a record saved?

| Option | Result |
|---|---|
| Record what the faulty server has told each receiver, and count that | Rejected. The search would have to guess the lie too, for each threshold and receiver. |
| Count the faulty server in every tally, whatever it has sent | Chosen. 18 correct votes, or 13 locks, of one round and epoch save a record, since the last one is always available. |

Holders are not counted. A correct server may sync a record only if it is saved already, or if its own vote or lock in that step saves it.

Two owners need a long history, so the checker fails earlier: after a decision, no correct server may have any other permit in a later round.
Lowering a cover or the superseding count by 1 fails that check within a trace of about ten steps. A lock needs its 14 votes, and a vote without a ballot 13 accepted ballots.

## Lies

Random changes by reflection rarely make a report that a receiver counts. The faulty server now also builds each report from its receiver's state:
it agrees with the receiver's vote and adds a lock, holds that record, denies any vote, locks a rival in a later round, or mixes these.
It endorses everything with valid MACs. As a coordinator it sends each set of endorsements six ways, such as votes presented as locks.

With 5 servers the fast quorum equals the lock quorum, so locks never matter. Most elections therefore have 9.
In the first 2,000 seeds, 65 saved a record by locks, 588 had a vote without a ballot, and 208 stored a record that needed the faulty server's word.

## Findings

| Seeds | Finding | Cause |
|---|---|---|
| 7 of the first 2,000 | Fenced servers never rejoined. | [A deadlock](voting-with-locks.md#what-the-simulator-found) of correct servers: one had rejoined alone in the next round. |
| 1 of them | Servers a generation behind never adopted. | The other deadlock there. |
| 8 of 8,000 | A proposal of locks showed an unsynced lock. | A false alarm. A coordinator proposes locks that it need not have. |
| 3 of 8,000 | A rival was permitted after round 0 had decided. | A false alarm. The checker had added the installing server to the tally of a round in which it had not voted. |
| 1 of 8,000 | An `invalid` payment won later. | Its payer handed over a version before it existed. [That case stays](voting-with-locks.md#invalid-must-be-final), so the check skips such offers. |
| 11 of 25,000 | A coin waited for the stopped faulty server. | All had 5 servers, one holder and a fenced server, which leaves no recovery quorum. |
| 31014007, 31043104 | The same wait. | Of 4 running servers, one was alone ahead: a fenced holder, and one that the liar had made rejoin two rounds higher. |
| 31028821, 31048661 | A server lost its vote in a crash. | A false alarm. The migration had discarded it, and that write had reached the disk without a sync. |
| 31057297 | A server stored a record that no round had decided. | A false alarm. Another had decided it with its own unsynced vote, crashed, and loaded it. Loaded records are now judged too. |

Those waits are now allowed if exactly a lock quorum runs, a fence remains, and one server is alone ahead.
They end when one more server starts, and appeared when the allowed waits were narrowed. The first version allowed any tag that might have a fast quorum, also one that the servers can complete.

A wrong guess: with all servers running, 13 abandoned votes would always be completed. A server selects its permit on the first sufficient replies,
which may exclude the tag before they show all 13 votes. Both results are safe, and the payment stays valid.

## A million new seeds

Seeds 41,000,000 to 41,999,999 ran at 9f34b0d1, and three failed. None showed two owners or a lost coin.

| Seeds | Failure | Cause |
|---|---|---|
| 41154372, 41629593 | A lock had one vote too few. | A false alarm, now corrected. One step had completed the server's own vote, locked it, left the round and voted again, so the checker never saw that vote. |
| 41191255 | A coin waited for the stopped faulty server. | Of 8 running servers among 9, one held the record and one was two rounds ahead, so the 6 fenced ones had no recovery quorum. It is the documented wait after many reboots, and the seed still fails. Rejoining in the highest round would end it, but would let one server raise the others' rounds. |

## Upgrades

A twentieth of the seeds start on disks with the earlier rules' votes and records. A record that a wallet could count as saved must survive.
One with 13 votes counts as saved once a server serves it, since a rollback may undo it until then.
2,000 such seeds passed. The first 400 notice three of the migration's six safeguards; all six have tests in `internal/server`.

## Speed

A core runs 25 to 28 seeds per second. The profile is flat: heartbeats take 17%, parsing each stored lineage 10%, and signatures 5%.
