# An incarnation number hid a lost AN

The simulator found two causes, as seeds 8170324 and 8221497: the only failures among 8,000,000 to 8,299,999 at 177532c. In both, a wallet had handled
incarnation 2 of a server and relied on an AN that the server lacked. No coin was lost, and the audit would have repaired it.

## Two IDs with one number (8170324)

A process paused in its set read, and another machine of that server took number 2. The first then heard of that ID from one peer, which is no vouch,
finished on its old replies, and also took number 2, with horizon 0. It had discarded its disk, so the later vouch started no recovery. Wallets had handled 2.

A server now recovers whenever it vouches for an own ID that its current one does not account for. That replaces the test for an abandoned disk, which it includes.
The next ID takes the lowest horizon of all own IDs from that number on, since a wallet may have skipped any of them.

| Considered | Objection |
|---|---|
| Number above unvouched IDs too | One forged entry could exhaust the numbers, and the other ID may be unknown altogether. |
| Recover only for an equal number | A process that has taken two IDs meanwhile has a higher number, and still lacks that horizon. |

Cost: an aborted ID that arrives late can cause two recoveries instead of one. A server that stores such an ID as vouched recovers once at the upgrade.

## A false number in a vote (8221497)

A lying server stated number 2^32 - 1 in its vote. The transfer stayed pending while that server was replaced and the wallet handled number 2. The vote then counted as current.
Stating exactly 2 had the same effect.

Each request now notes what the wallet had handled. If that has changed by the time that its reply is used, the reply counts only in the epoch of the message that changed it,
which a replaced server cannot know. Checks and fixes use the same rule.

| Considered | Objection |
|---|---|
| No reply counts after a change | A new wallet learns the numbers during its first payment, and would repair it on every server that has ever recovered. |
| A counter and an epoch for each server | Built. It took 400 bytes in each wallet, and `TestClientFitsItsSizeClass` failed. The ledger keeps only the latest notice's epoch. |

Cost: a payment that is in flight across a recovery may repair its coins on that one server without need. No format or message changed.

## Tests

`TestSecondIncarnationOfOneNumberHidesNoLostNumber` and `TestVoteWithAFalseIncarnationNumberConfirmsNothingOnTheReplacement` failed before the fixes with the seeds' violation.
They replace `TestKnownSeedsHideALostNumber`, which expected the two seeds to fail. `TestLateIDOfAnEqualNumberKeepsTheLowerHorizon` covers the horizon, and two tests of the ledger
cover a late reply and a claimed number. No check of the simulator changed.
`TestAcknowledgementFromBeforeAHandledRecoveryConfirmsNothing` now gives its wallet the recovery as a notice with an epoch, and expects the same results.
