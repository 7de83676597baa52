# One corrupt round gave two records

[Voting with locks](../voting-with-locks.md) has since replaced the rules below, and ends the round raised by 1 too.

Case: `corrupt-round-gives-two-records`. The simulator found it as seed 5037985, and an independent tester, a model, repeated it on real processes at 23ae138.

## How it showed

Thirteen servers voted for one payee, and only one installed the record. While that server was down, one bit of another voter's round was set.
The others ended the round, a rival saved the coin, and the correct servers held two owners.

## Cause

`IsRoundDead` counted the server with the higher round as decided, but not its vote, which it still reported. Twelve votes were left, so the round looked dead.

## Fix

A vote in a higher round counts for its tag. The one exception is a vote in the very next round while all 25 servers attest the spent record.

| Rule | Result |
|---|---|
| Count every higher vote | Freezes a coin among correct servers: after a 12/12/1 split one server moves on alone, and a wallet votes there for a leading tag (`lone_higher_round_vote_blocks_split`). |
| Count them only while a server is absent | Passes the script, but **seed 5037985 still failed**: all its servers answer. |
| **Also count a vote that is two or more rounds ahead** | Passes both. No correct server is alone that far ahead, since the round in between ended with 13 servers in it. |

## What remains

A round that is corrupted by exactly 1, while all 25 attest the spent record, gives the same 25 states as the correct 12/12/1 history, which must end its round.
No server holds the first record then. A second record needs a certificate that was collected before the corruption and arrives after its receiver's report.
That, and a server that also loses its vote, fall under the limit of a 13-to-12 vote.
`TestRoundRaisedBy1GivesTwoRecordsWithADelayedCertificate` shows it as an expected failure.

Seed 4340 reached these states without the delayed certificate, and the checker reported two certificates, of which the first was never installed.
**That check now has an exemption** for a certificate that needs a vote whose round alone was raised by 1, once a query has shown that vote with all servers attesting. It holds only in that query's epoch,
for the round before the raised one, against a rival of a later round, and until a server attests the first record. Two final records or two saves still fail such a run.
`TestRaisedVoteExemptsOnlyItsOwnUninstalledCertificate` tests those limits.

A server could refuse to vote in a round until it has seen a peer there. That was not built: one rollback of that peer gives the same states again, and every later round would cost a query.

## Cost

A transfer that a corrupt round has hit waits until that disk is replaced, and the first payee then saves it.
With a server absent, a split in which a wallet has voted in a lone higher round can wait for that server.
Seed 1944 reached that state beside the stopped faulty server. It equals the script's, so the checker now counts it among the transfers that need every server. No format or message changed.

## Tests

The traces `corrupt_round_ends_certified_round` (the seed's scenario) and `corrupt_round_ends_round_of_absent_holder` (the script's) each fail without their half of the rule.
The reference of `TestIsRoundDeadMatchesReference` has the new rule, and `TestBoundariesWith25Servers` three more cases.

## Fixed

[Voting with locks](../voting-with-locks.md) removed these rules, the expected failure and both traces above.
The traces `raised_round_hides_deciding_vote` and `raised_round_hides_vote_of_absent_holder` run the same histories, and pass without an exemption.
