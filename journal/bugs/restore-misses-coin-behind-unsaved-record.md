# A restore misses a coin behind an unsaved record

**Fixed** by [voting with locks](../voting-with-locks.md): no rollback within the bound undoes a record. The rest describes the earlier rules.

Simulator seed 20542126 failed at 83a9947: "the scan of B succeeded without its saved coin". There the later record was saved 32 ms afterwards, so the omission did no harm.
A model then built the history in which it does, within the rollback bound and without a faulty server.

## History

A2 is wallet A's record of generation 2. `A2>B` is that record with a vote for B, and `/1` marks round 1.

| Step | S0 | S1, S2 | S3, S4 |
|---|---|---|---|
| A2 is saved on a bare quorum. | `A2` | `A2` | `P1` |
| A pays B. Three servers vote, and only S0 gets the certificate. B stops. | `B3` | `A2>B` | `P1` |
| A restores from a backup without the coin. S0, S3 and S4 answer, and **the restore succeeds without it.** | `B3` | `A2>B` | `P1` |
| S0 is wiped or restored, and recovers A2. The servers end the round of the two abandoned votes. | `A2/1` | `A2/1` | `A2/1` |

The coin is A's, and A's wallet does not list it. Among 25 servers the groups have 1, 12 and 12, and one rollback still suffices.

## Cause

A scan takes 13 unfenced servers to include a holder of each saved coin. They include a server of the quorum that saved it, but that server may have replaced the record, and lists only the newest.
A certificate makes a record final on one server, yet only a saved record survives rollbacks. The wallet demands 13 attestations before it drops a coin that it knows; this coin never becomes a candidate.

It takes all of these:

- The backup lacks the coin. One that has it gets the coin checked on all servers.
- Every server that answers the scan has either missed the coin's record or installed its successor.
- The successor is lost before it is saved, and the payee never completes the payment, which stays valid.

## Effect and remedy

The coin stays with its seed, and nobody else gains it. But the restore wrongly reports success, and whoever then discards the seed loses the coin.
Repeating the `restore` scans again. Once the servers agree, that finds the coin.

## Fixes considered

S0, S3 and S4 hold the same bytes if another wallet owned generation 2 and paid B. That restore is promised to succeed with a bare quorum, so no rule can tell the two apart without a new coin format.

None of these was built; they are arguments.

| Fix | Why not |
|---|---|
| The checker counts a coin as spent once a server has synced a later record. | That hides this history. The checker is right and unchanged, so the seed still fails. |
| Scan twice, or wait longer for the other servers. | The replies are the same while the partition lasts. |
| Require 19 answers for every range. | No restore would finish with 13 to 18 servers, which is promised. |
| Servers also list the label of the previous record. | They do not store it. It changes the coin format, and catch-up would have to carry it. |
| The wallet compares the servers' generations of all coins, and checks those that differ. | That downloads every coin's generation, or needs digests in scan replies. A check also cannot name the previous owner, so anyone's unsettled payment could fail the restore. |
| Recovery completes the transfer from the remaining votes. | 12 votes look the same if no certificate ever existed, and a rival may have the other 13. |
| A server keeps the old record until the new one is saved. | That is a second phase in every transfer, with a new coin format. |
| A restored wallet scans again after every recovery. | The restore has already reported success. The coin reappears only after the round ends, and the wallet cannot tell when that is. |

## Test

An expected failure asserted the violation and the coin's return to A2. `TestCoinThatAScanOmitsStaysSpentAfterARollback` replaces it:
with 9 and 25 servers, the scan reaches only the holders of the successor, those lose it, and the successor must still reach every server.
