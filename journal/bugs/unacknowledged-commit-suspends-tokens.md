# Tokens were suspended although no further commit was lost

Testers, which are models, found two false gaps.

**`unacknowledged-commit-suspends-tokens`.** A restart of the primary shows the commits that still awaited the replica. A standby took one for its position, and reported its loss after the replica's promotion.

A standby now trusts only what must have awaited the replica: anything, once the state has changed during its session. Until then it takes all commits but the last, since a holder sends one only after the previous one has succeeded, and only of a term that was renewed.
The holder's own position is what it has acknowledged. A probing commit was rejected, since each would hold a connection until the replica returns.

The cost: until the next renewal or commit, a standby that has just connected is no witness of the last commit. Its holder is.

**`returning-standby-suspends-tokens-again`.** After a restored dump, a standby that returned late began a second gap. The rule compared term numbers, which two histories share.

The position now has the time at which its term began, and a gap that began later includes its loss. Both times are the database's. If its clock has gone back, the second gap still begins. A file of v0.5.0 has no time, and keeps the old rule until its first update.

**Tests.** `TestCommitThatARestartShowsWithoutItsReplicaIsNoLoss` and `TestStandbyThatReturnsAfterARestoreBeginsNoSecondGap` fail without the fixes. `TestStandbyNoticesTheLossOfAReplicatedCommit` fails if a standby trusts too little.
