# Two overlapping outages froze saved coins

Case: `saved-coin-frozen-with-19-serving`. An independent tester, a model, found it at 23ae138, and a second model added the guard.

## How it showed

A payment was saved on 18 servers. Six of them stopped, and the 7 that had missed it returned. With 19 serving and no data lost, the coins could be neither spent nor restored.

## Cause

A serving server adopted a record only on 13 attestations, and 12 holders were left. A recovering server already adopts one from 7.

## Fix

A query also adopts the newest record that 7 servers attest as final. A correct server's final record had a certificate, and at most 6 disks are foreign or corrupt.

Without a guard, 7 cloned disks that are restored in turn would overwrite the fleet with no alert. A record is therefore not adopted while 13 attestations
neither hold it, vote for it nor are past it, since no certificate permits that. The wallet is unchanged.

**The first guard was incomplete** (`seven-cloned-disks-overwrite-fleet`, found by a third model). It counted only the replies so far, so a query whose first 13 reports included
the 7 disks adopted their record. Each reachable peer that has not answered in the epoch now counts against the record, unless it is recovering
(`recovering_peer_counts_against_saved_record`). A recovering server's adoption has no such guard, as before: 7 bad disks exceed the bound.

## Cost

None in format or messages. With 6 or fewer reachable holders the coin still waits, because those could be the 6 bad disks.
Seven unrecognized cloned disks now also spread their record while 6 other servers are down, which at 23ae138 took a recovery. That state equals the one that this fix must resolve.

## Tests

The trace `saved_record_frozen_by_two_outages` fails without the rule, and `TestFindAttestedRecordBoundaries` without its threshold or its guard.
`TestRecordThatAQuorumRefutesIsNotAdoptedFromTheFirstReplies` fails with the first guard.

## With exactly 13 servers

Case: `missed-transfers-unlearned-with-13-servers`. Another tester, a model, found at faa68d2 that a server with 12 serving peers learned no missed transfer without a wallet.
Anti-entropy still waited for 13 peers, which only a certificate needs. It now counts the server itself, as a query does. That costs the usual passes in that state.
`TestServerLearnsAMissedTransferFromABareQuorum` fails without the fix.
