# A stale process voted beside its replacement

Cases: `earlier-witness-double-spend`, `paused-server-double-spend`. An independent tester, a model, found both at 23ae138. A second model reviewed the first proposal and corrected it.

## How it showed

With 11 servers down, server 0 was replaced, and a payment was saved on servers 0 to 12. The old process then returned: continued after SIGSTOP, or started on
its first machine with that disk's witness. It voted with servers 13 to 24 for a rival, and both wallets reported `saved`.

## Cause

Since [vouching](../vouching.md), only an ID with two vouchers started a recovery, but one peer's copy already changed the epoch. The stale process had one such peer.
It merged its replacement's ID, and attested in the replacement's epoch without the replacement's votes.

## Fix

- A server recovers whenever its set gains an entry under its own current key, outside the set read. Discarding a disk still needs two vouchers.
  An established ID has 13 vouchers among 24 peers, so every quorum of the stale process contains one that is in another epoch. It need not wait for heartbeats.
- `mergeSet` begins that recovery before it stores the set. In the other order, issuers could read a serving `View` of the new epoch, and a flush could write a witness for the new set.
- A restore's scan counted 13 unfenced servers across epochs, so the stale process could hide a saved coin. It now counts one epoch.

## What failed

The first proposal compared incarnation numbers at any trust. Two processes can take the same number, and then served in one epoch.
Two high-numbered entries also made two servers start each other's recoveries without end. The rule now looks at the entry, not its number, so each entry causes one recovery.

## Cost

- A peer that holds IDs from a copy of the fleet can force one recovery for each, with horizon 0, on all servers at once. No disk is discarded.
- An aborted ID that arrives late costs its server one more recovery.
- A scan repeats a page whose replies straddle an epoch change.
- No format or message changed. A memory image of the current incarnation stays outside the promises: no peer holds an ID that it lacks.

## Tests

`TestProcessRecoversAfterAnotherServedUnderAnEqualNumber`, `TestNoViewServesInTheEpochOfAnUnknownOwnID` and `TestScanIsNotCoveredBy13ServersInTwoEpochs` fail without their part of the fix.
The simulator had passed 400,000 seeds because it never ran two machines of one identity. It now has failovers, and the traces
`paused_process_votes_after_failover` and `earlier_witness_votes_after_failover` fail without the fix.
`TestUnvouchedOwnIDCausesAtMostOneRecovery` guards against the first proposal.

Three tests expected no recovery after one peer showed a correctly signed ID. They now expect exactly one, and still no discard and no vouch.
The simulator's checker rejected a valid reply whose sync also covered the start of the next recovery (seed 17722). With failovers, 9 of 25,000 seeds showed the same for a heartbeat.
Seed 7201894 showed it for an endorsement whose sync also covered a discard. While the synced state does not serve,
the checker now judges each message by the last synced state of the message's epoch. That state must be from the sync that released the message,
or from the last three ticks for a wallet's reply, which a relay may hold that long (`TestMessageOfAnEarlierEpochIsNotExcusedOnceItsSyncIsReleased`).
Seed 10109712 was the same false alarm within one epoch, since [a vouch can start a recovery](incarnation-number-hides-lost-an.md). The checker now prefers a serving state of that sync.

In seed 11012664 a resumed process synced a vote that completed a quorum in its old epoch, after a rival was saved in the new one. The replacement had rejoined on all peers' reports,
so no peer could still accept that certificate, and a wallet needs 19 votes. The checker already allowed the same votes if they were synced before the save.
**It now exempts such a late vote** while every other server has durably left its epoch and the voters are fewer than 19. The two tests in `stale_vote_test.go` show both sides.
