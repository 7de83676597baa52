# Review of the fenced vote

Case: `absent-server-freezes-coins`, which stays open. A second model tried to refute [the rule](waits-for-absent-servers.md#a-fenced-coin-and-one-absent-server)
"a fenced server keeps or accepts a vote for the only candidate". It found no new double spend, reverted coin or lost coin, but two new waits. The rule was rejected.

## Where to start again

**Keep a vote only when its ballot arrives again.** `Recover` stays as it is, and `CastFencedVote` also accepts a ballot for the stored vote. Each step of this variant is a step of the reviewed rule.
Commit fafbc92 has it, and the next commit reverts it. It compiles, but its tests were written for the reviewed rule.

In the review's runs, the variant ended the histories of finding 1 as today's rule does, and passed the case. With the fix of finding 3, the earlier traces and logged waits passed unchanged, as did seeds 0 to 1,999.
It still needs:

- a remedy for finding 2, which [rejects it](#decision-on-finding-2), and fixes for 4 and 5;
- the three scenarios that fafbc92 changes, as they were: its `recovery_drops_own_vote` is weaker, and misses a dropped vote;
- tests for two guards of `castFencedVotes`, whose removal the simulator's tests do not notice: newer records in another epoch, and `isQueryCurrent`;
- a review of its own, and 1,000,000 seeds.

## Findings

The histories have 9 servers.

| | Finding | History |
|---|---|---|
| 1 | **A kept vote gives up adoption, so a saved coin waits.** A fenced server adopts a record with one holder and 7 supporters of 25. An unfenced one needs a certificate or 7 holders. | A is saved with 7 votes, and S5 and S8 install it. S4, S5 and S8 stop, and S0 reboots. S5 and S8 return, and S2 and S3 stop. Today A can rotate the coin. With the rule it waits for a voter. |
| 2 | **A fenced vote takes a clean peer from the others.** Any rule that accepts such a ballot has this cost. | A has one vote, all reboot, and two stay away. One more of A's ballots arrives, and A never returns. One of the two returns. Today B wins. With the rule the coin waits for the last server. |
| 3 | A false rollback alert, which did not depend on the rule. | [Fixed](bugs/false-rollback-alert.md). The rule's own fix covered only an absent holder. |
| 4 | `castFencedVotes` bypasses `MintVotes`, which the alert for a leaked mint key reads, and `certifier.noteVote`. | Two fenced servers completed a mint, and counted 0. |
| 5 | The wait remains beside a peer that sends heartbeats and no replies. | A running payee had no further vote after 120 s. By reading, `advanceQuery` releases the waiters before `finishQuery`. |
| 6 | A quorum of 13 unfenced reporters has no margin for a lying server. | A has 5 votes and an absent holder, and B has 4. One voter of A hides its vote, and another rolls back and then accepts B: two records. This is the stated limit of a vote of 13 to 12, which a lying voter for B reaches today. |

## Decision on finding 2

The variant stays out: today's wait is logged and loses nothing, and the variant would move it to another payee. A model looked for a rule without that cost, by reasoning alone.

| Candidate | Why not |
|---|---|
| Count a fenced vote as clean | It can be part of a certificate, which a clean quorum must rule out. |
| Let a fenced vote expire | Its server cannot know that no absent peer has counted it. |
| Accept the ballot only if 12 peers show that vote, so that it is the 13th | It removes finding 2's history, but 7 to 11 votes still wait. It also adds a wait: all 25 meet only long enough for the other 12 to rejoin, the 12 voters leave, and a rival gets 12 votes where today it gets 13. |

Any accepted ballot takes a vote from a rival whom today's rule may let win, so no such rule can promise to add no wait. The last row is the narrowest, and the place to start.

## Searches of the reviewed rule

A model of one coin called `Resolve`, `ConfirmAttested` and `CastFencedVote` with any votes, reboots, rollbacks within the bound and subsets of reports. It had no faulty server, and checked neither progress nor alerts.

| Search | Size | Violations |
|---|---|---|
| 5 servers, 2 tags, abstentions, 2 rounds | 2,317,997 states, complete | 0 |
| 5 servers, 2 tags, 1 round, 2 transfers | 1,774,580 states, complete | 0 |
| 7 servers, 2 tags, 1 round | 178,728 states, complete | 0 |
| The first, with 2 servers on today's rule | 9.7 million states, incomplete | 0 |
| Random, with stale reports, 3 tags, 3 rounds and mixed rules | 506,494, 180,960 and 23,371 runs with 5, 9 and 25 servers | 0 |
| Controls: one rollback too many, any tag or any round is compatible | | Each found |
| Simulator, seeds from 730,000,000 | 25,000 | 0 |
| Simulator, random edits of the review's histories, half with mixed rules | 8,762 | 2, both finding 3 |

Mixed fleets ran today's rule in the new code, and no binary of 23ae138.
