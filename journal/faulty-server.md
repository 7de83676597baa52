# Records and rounds against one faulty server

At 3ef1663 four rules acted on one peer's word. Each was reproduced on 25 servers.

| Input | Result |
|---|---|
| One flipped generation bit, then rolling reboots | Each rebooted server kept the coin fenced. At 13 they adopted the corrupt record as a survivor. |
| One `Abstain` for the largest round | All servers moved there, and no round could follow. |
| An ended round, one server down and 12 reboots | A round above 0 never counted as clean, so each reboot needed all 24 peers. |
| Two owners of one generation | Anti-entropy compared only generations, and nothing was reported. |

## Records

A newer record now needs two **holders** to keep a fence or to count as a survivor. Counting a voter as the second was rejected: a faulty server
can name any abandoned vote, or an abstention, as its record. The price is that 24 rollbacks revert a coin, with an alert. The test of that case now uses 23.

Adoption from one holder and six voters must stay, since that is what 6 rollbacks leave of a certificate. But a clean quorum proves that
there was none, so clearing now comes first.

Anti-entropy compares the tags of 4 random blocks in each message of 256. Tags in every checksum would hash 7 times the bytes under the writer lock,
and a rival could choose its memo to match a CRC. The sample uses the keyed digest of catch-up. Its detection time in a full table, minutes, is computed, not measured.

## Rounds

Servers and wallets follow the second-highest round. A lone higher peer counts as abstaining, or a 12/12/1 round would never end.
A fence clears in any round R that a recovery quorum has not used: no certificate and no dead-round proof of R can then include a forgotten vote.

The stall times moved from the asker to the receivers. That alone would have made things worse: a faulty server could ask exactly 12 peers, and the rest would
start their own stall time, during which a payment ends at 12/12. So an abstainer tells all peers at once, and two abstainers are followed without a wait.

An abstention on an unminted coin allocates a block of up to 180 kB, and one message names 1,024 coins. One peer may now cause 64 such blocks in a process.

## What stays

| State | Why it waits |
|---|---|
| 12/7 with 6 servers unreachable | They may have voted for either tag, and one may hold its final record. Choosing would need records that can be revoked. |
| 12 votes, 12 abstentions, one server stopped | Only one tag can have won, but the stopped server may have found the round dead. A next round that is locked to that tag would resolve it; it needs a new stored field and was not built. |
| 12 servers hold or voted for a record, and the 13th has stopped | No certificate can be formed, as at any bare quorum. |
| 12 or more fenced servers, 7 or more votes, one server stopped | The stopped server may hold a record that rests on forgotten votes. |

Each ends when the missing servers return or get an empty disk.

## The simulator

A fifth of the random schedules have one faulty server. Its state and messages are changed by reflection, mostly to values of the same type that the run has seen, so new
fields and kinds need no code. It counts toward the rollback bound, and all other checks stay on for its peers.

Of 125,000 seeds, 17,058 moved a coin after it was stopped, and 4,691 reached a state of the table above; with 5 servers two votes suffice for that.
1,386 ended early because it completed a quorum. Six failed:

| Seeds | Cause |
|---|---|
| 2 | **A restore missed a coin that passed on all other servers.** The scan tested each version against the first reply's fingerprint only. It now tests two. |
| 3 | The faulty server told some peers that a false incarnation was established, and its replacement took the same number. Its own AN stays missing until an audit. Kept as a limit. |
| 1 | The checker did not expect abstentions on coins outside its layout. |

**A mistake:** the early end first applied to traces too, which hid the removal of one safeguard.

A schedule cost 13 ms at 3ef1663, and costs 24 ms with vouching, the faulty server and the new repair path, on a busy machine. At 17 ms the largest item of the
profile was the checker's parsing of the stored lineage, 12%. It stays, because the checks must see what was stored.
