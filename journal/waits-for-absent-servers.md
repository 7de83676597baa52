# Attempts to end four waits

[Voting with locks](voting-with-locks.md) has since ended the first two.

Cases: `absent-server-freezes-coins`, `split-vote-blocks-only-possible-winner`, `power-loss-waits-within-bound`, `recognized-disks-halt-fleet`.
Testers, which are models, found them at 23ae138. None loses a coin, and each wait is [logged](bugs/unlogged-waits.md). A model made these attempts.
A rule may replace one of these waits only after an independent attempt to refute it, and 1,000,000 simulator seeds.

## A fenced coin and one absent server

A payment has 12 votes, all servers reboot, and one stays away. A fence needs 18 peers without a vote, or all 24.

| Candidate | Refuting history |
|---|---|
| Rejoin with 23 reports | A has votes on 7 servers, on the absent one, and on 5 that then roll back. The absent one holds A's record. The 17 without a vote rejoin and save B. |
| A fenced server votes by itself for the only candidate | That vote has no AN, but a wallet counts each vote as a stored AN. 7 real votes and 12 such votes are `saved` with 7 ANs. |
| A fenced server keeps or accepts a vote for the only candidate | No loss found, but [a review](fenced-vote-review.md) found two new waits, one of a saved coin. |
| The same, only when the ballot arrives | One of those waits remains. Built in fafbc92 and reverted: this variant has had no review of its own. |

The reviewed rule: a fenced server clears its fence if it has a vote for tag T in the recovery round r, or casts one for an authorized ballot in the same step, and each peer of a
recovery quorum is clean or has the same vote. Clean means, as before, an older record, or the same record and no use of r. Two newer records still keep the fence.

Its argument:

1. Call a server *opposed* if, in an earlier epoch, it attested another vote in r, a higher round, or a later record. All reports are of the current epoch, so no reporter adds to an earlier one.
2. Among 13 unfenced reporters none is opposed. Among 18 of any kind and the server itself, an opposed one has lost state, so at most 6 are. Either way at most 12 of 25 are opposed.
3. A certificate for another tag in r needs 13 opposed servers. So does a proof that r is dead, which must rule out T too. So does a certificate of a higher round or a later generation.
4. Only a certificate for T can thus rest on what the server has forgotten, and its vote agrees with that. In the current epoch it votes once in r.
5. A reporter that lost state and has since cleared its fence does not count as opposed: by induction, its own clearing showed that nothing but T rests on that loss, or that all 24 peers had left those epochs.

Each vote has the payee's AN and the payer's token, so no format, message or wallet changes, and servers of 23ae138 can run beside it.
The argument assumes correct servers. Among 18 reporters a lying one counts toward the 6, but 13 unfenced reporters have no margin for it.
The coin still waits if its payee never returns, if too many servers have voted for rivals, or beside a peer that sends heartbeats and no replies.

## A split vote with one possible winner

A, B and C have 12, 11 and 1 votes. Server 24 is absent, so only A can have won.

| Candidate | Refuting history |
|---|---|
| Call the round dead | Server 24 voted for A and holds its record. B wins the next round. |
| A voter of B changes to A in the same round | Server 24 voted for C, and it and a peer hold the reports from before the change: the round is dead for them, while A has 13 votes. One server installs A. The others follow those two, and save B. |
| Enter the next round with a vote for A | Server 24 holds A's record, and two servers enter round 1. The other 22 follow any two peers, drop their votes, and accept B. |
| The same, with a mark on locked rounds, or odd numbers for them | Servers of 23ae138 ignore the mark and follow as above, so 13 of them save B during a rolling upgrade. |
| A second vote beside the first, which binds its server until 13 have left the round without one | None found, and not built. It changes the stored coin, the report, the rules for rounds and fences, and a wallet's proof of `saved`. |

The decisive steps of the second and third rows were run on `IsRoundDead`, `FindCertificate`, `Resolve` and `CastVote`. The others are reasoned.

## Six vouchers after a power loss

Seven IDs have 6 vouchers among the 19 running servers, so those 6 disks may be foreign, and 12 peers remain.

| Candidate | Refuting history |
|---|---|
| A disk is unconfirmed only with such IDs of 19 servers, since every restored copy of the fleet takes that many | Built, and the script passed. A copy runs from memory images, reboots 7 servers and pays a coin. Two of its disks enter production in a power loss. With 9 simulated servers, today's rule waits for operators, and this one discarded an intact disk. |
| Only if one of those IDs is the disk's own | The same history, with two disks that did not reboot. |
| Accept more than one voucher after a timeout | Two disks of any rehearsal vouch for each other, and [take coins](vouching.md#several-foreign-disks). |

The script's own disks have that second reading: 6 disks of such a copy, of which 14 servers ran. Memory clones are outside the promises, but a
rehearsal that 23ae138 started with copied witnesses leaves the same disks. The first candidate would thus trade a wait, which one more server ends, for a loss.

## Two foreign disks that are ahead

The 25 disks are the same after 23 rollbacks, in which the two are the last holders.

| Candidate | Refuting history |
|---|---|
| Discard the two | `TestRollbackAcrossAFleetRebootWaitsForTrustedDisks`: a saved coin reverts. |
| Let the 23 recover, and fence only the coins that differ | The 23 take new IDs, after which the two count as foreign and discard themselves. If they are kept instead, all 23 are fenced beside two holders, which is the condition for adopting a surviving record: the rehearsal takes the coin. |
| The same, with a stored mark for disputed coins that only an operator clears | None found, and not built. It needs a third coin state, reports from disks outside the epoch, and a new command. |
| Discard the two if they hold nothing newer | Right in both histories, and enough for the script. It needs a comparison of all coins before the set read ends, and helps only after a rehearsal without a payment. Not built. |
