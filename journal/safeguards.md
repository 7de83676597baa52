# Can the simulator's checks fail?

A search that passes shows nothing unless it fails on a broken system. `go run ./internal/simulator/safeguards` removes one
safeguard at a time by editing the source in a build overlay, so the product has no switch for it. It then runs the scenario
tests and seeds 0 to 1,999, the same as CI. The edits are in `internal/simulator/safeguards/table.go`.

Of 73 removals, 72 are noticed: 57 as a broken invariant, 6 as a failure to converge, and 9 only because a scenario did not
reach the state that it expects. Five of the 72 are noticed by a generated seed alone. All 73 ran again at 1440a7a, and the same one went unnoticed.

The last column gives each row's commit. All 70 removals of commit ff79a72 ran there. At e7e4623 the control and 11 removals
ran: the three new ones, the three whose entry or trace changed, and the five that depend on a seed. That commit adds a trace,
which changes the seeds that mutate traces, so the other rows' first seeds may differ there. The second column counts the failing
tests and names one; the finding is that test's, or the seed's where only the seed broke an invariant.

| Safeguard removed | Scenario tests that fail | First finding | First failing seed | Commit |
|---|---|---|---|---|
| None (control) | none |  | none | e7e4623 |
| Saved needs a fast quorum of votes | 10: `saved_at_bare_quorum` | A counts generation 2 of coin 0 as saved, but too few servers have attested it in one epoch | 0 | ff79a72 |
| A wallet counts replies of one epoch | none | A counts generation 2 of coin 0 as saved, but too few servers have attested it in one epoch | 18 | e7e4623 |
| Query replies are of the current epoch | 1: `no_epoch_in_queries` | coin 0: two servers hold the final records B2 and A2 | 558 | ff79a72 |
| Endorsements are bound to the epoch | 1: `no_epoch_in_endorsements` | coin 0: two servers hold the final records B2 and A2 | 167 | ff79a72 |
| A certificate needs a quorum | 21: `witness_advanced_after_write` | coin 0: two servers hold the final records A2 and B2 | 2 | ff79a72 |
| A certificate has votes of one round | 1: `certificate_mixes_rounds` | coin 0: one epoch has certificates for A2 and P2 | 92 | ff79a72 |
| A dead round ends | 11: `no_rounds` | no convergence: coin 0 does not pass on every server | 2 | ff79a72 |
| A round is dead only with the missing votes counted | 16: `round_advanced_while_undecided` | coin 0: one epoch has certificates for C2 and B2 | 19 | ff79a72 |
| A dead-round proof is for the current generation | 1: `dead_round_counts_old_generation` | coin 0: one epoch has certificates for A3 and B3 | 421 | ff79a72 |
| The request's round is not obeyed | 9: `request_round_obeyed` | coin 0 was saved as A2, but only 2 servers hold it or are recovering, expected at least 3 | 1 | ff79a72 |
| One vote per round | 28: `witness_advanced_after_write` | S2 went back from P1>B to P1>P on coin 0 | 2 | ff79a72 |
| A vote needs the record that it spends | 1: `vote_without_final_record` | S1 stores A2 for coin 0, for which no quorum voted in one round | 75 | ff79a72 |
| A vote needs the spend token | 1: `vote_without_spend_token` | S0 voted P1>B on coin 0 without the owner's spend token | 60 | ff79a72 |
| A vote without an AN needs the token's path | 1: `vote_without_spend_token` | S4 voted P1?>B on coin 0 without the owner's spend token | 516 | ff79a72 |
| A mint needs the signature | 1: `vote_without_spend_token` | S3 voted 0>A on coin 2 without the owner's spend token | 64 | ff79a72 |
| Confirm keeps only the AN of a vote for the record | 23: `vote_without_final_record` | S0 stores an AN for coin 0 that does not belong to its record | 3 | ff79a72 |
| Lagging servers are confirmed | 1: `lagging_servers_not_confirmed` | no convergence: coin 1 does not pass on every server | 526 | ff79a72 |
| A wallet syncs its intent first | 72: `witness_advanced_after_write` | P asked for a vote on {0 1} before it synced the intent | 0 | ff79a72 |
| A sweep covers coins saved meanwhile | 1: `coin_saved_during_sweep_skipped` | expected `A2 A2 A2 A2 A2`, got `A2 A2 A2 A2 A2?` | none | e7e4623 |
| A delivered AN counts only at its incarnation | 1: `coin_saved_during_sweep_skipped` | expected `A2 A2 A2 A2 A2`, got `A2 A2 A2 A2 A2?` | none | e7e4623 |
| A wallet follows a round back | 1: `wallet_keeps_rolled_back_round` | expected `C2 C2 C2 C2 C2`, got `P1>A P1>A P1>B P1>B P1?` | none | ff79a72 |
| The issuers are asked | 5: `no_issuer_check` | S4 applied a fix of {0 1} with 0 issuers' unexpired tickets for the current owner, expected at least 3 | 17 | e7e4623 |
| No approval despite a vote | 1: `issuer_approves_despite_vote` | S4 applied a fix of {0 1} with 0 issuers' unexpired tickets for the current owner, expected at least 3 | 47 | ff79a72 |
| No ticket despite a vote | 3: `ticket_despite_vote` | S4 applied a fix of {0 1} with 0 issuers' unexpired tickets for the current owner, expected at least 3 | 47 | ff79a72 |
| No ticket from a fenced server | 1: `fenced_server_issues_tickets` | S0 answered ticket for {0 1} with a pass, but its synced state is P1! | 3 | ff79a72 |
| A ticket needs the AN | 1: `invalid_tickets_counted` | S4 applied a fix of {0 1} with 0 issuers' unexpired tickets for the current owner, expected at least 3 | 623 | ff79a72 |
| A lookup reports listed coins | 32: `wallet_keeps_rolled_back_round` | no convergence: coin 5 does not pass on every server | 1 | ff79a72 |
| A lookup leaves changed coins to the target | none | no convergence: coin 0 does not pass on every server | 296 | e7e4623 |
| A lookup needs the block's list | 1: `rejoin_without_all_peers` | no convergence: coin 6 does not pass on every server | 27 | e7e4623 |
| A fix checks the generation | 1: `no_generation_check` | S4 went back from A2 to P1 on coin 0 | 56 | ff79a72 |
| A fix waits for the target's own vote | 2: `fix_despite_own_vote` | S4 went back from P1?>A to P1 on coin 0 | 14 | ff79a72 |
| A fix keeps the fence | 1: `fix_clears_fence` | coin 0: one epoch has certificates for A2 and B2 | 26 | ff79a72 |
| A fix needs a quorum of issuers | 1: `invalid_tickets_counted` | S4 applied a fix of {0 1} with 2 issuers' unexpired tickets for the current owner, expected at least 3 | 3 | ff79a72 |
| Issuers are distinct | 1: `invalid_tickets_counted` | S4 applied a fix of {0 1} with 2 issuers' unexpired tickets for the current owner, expected at least 3 | 32 | e7e4623 |
| The target verifies the tickets | 3: `fix_with_foreign_number` | S4 stores X2 for coin 0, for which no quorum voted in one round | 483 | ff79a72 |
| Tickets expire | 2: `expired_ticket_accepted` | S4 applied a fix of {0 1} with 0 issuers' unexpired tickets for the current owner, expected at least 3 | 17 | ff79a72 |
| An approval expires | 1: `approval_outlives_ticket` | S4 applied a fix of {0 1} with 0 issuers' unexpired tickets for the current owner, expected at least 3 | 680 | ff79a72 |
| The shortest approval counts | 1: `longest_approval_counted` | S4 applied a fix of {0 1} with 2 issuers' unexpired tickets for the current owner, expected at least 3 | 907 | e7e4623 |
| A restart voids tickets | 1: `ticket_outlives_issuer_process` | S4 applied a fix of {0 1} with 0 issuers' unexpired tickets for the current owner, expected at least 3 | 394 | ff79a72 |
| An approval is of the current epoch | 1: `approval_outlives_epoch` | expected `ticket_refused`, got `pass` | none | ff79a72 |
| A fenced server does not vote | 6: `rule_b_ignores_votes` | S4 voted on coin 0 during its recovery | 0 | ff79a72 |
| A fenced report is no attestation | 1: `fenced_vote_counts_as_attestation` | expected `P1>A! P1>A P1>A P1 P1`, got `P1>A! A2 P1>A P1 P1` | none | ff79a72 |
| The fence is durable | 1: `fence_not_durable` | coin 0 was saved as A2, but only 2 servers hold it or are recovering, expected at least 3 | 71 | ff79a72 |
| Recovery keeps its own vote | 9: `recovery_drops_own_vote` | S1 went back from P1>A! to P1? on coin 0 | 35 | ff79a72 |
| Rule A adopts only a newer record | 14: `rule_a_readopts_own_generation` | S0 went back from P1>A to P1 on coin 0 | 4 | ff79a72 |
| Rule A needs the adoption threshold | 3: `unreliable_reports_clear_fence` | expected `P1 P1 P1 P1 A2 A2 A2 P1! P1!`, got `P1 P1 P1 P1 A2 A2 A2 A2? A2?` | none | ff79a72 |
| Rule A needs a quorum of votes | 18: `wallet_keeps_rolled_back_round` | S1 stores A2 for coin 0, for which no quorum voted in one round | 14 | ff79a72 |
| Adoption keeps the fence | 5: `adoption_clears_fence` | coin 0 was saved as A2, but only 4 servers hold it or are recovering, expected at least 5 | 101 | ff79a72 |
| Rule B needs reports without a vote | 7: `rule_b_ignores_votes` | no convergence: coin 0 does not pass on every server | 552 | ff79a72 |
| Rule B needs reports in round 0 | 1: `rejoin_ignores_higher_round` | expected `P1>A P1>A P1/1 P1>B P1/1`, got `P1>A P1>A P1/1 P1>B P1` | none | ff79a72 |
| Rule B counts fenced reports as unreliable | 2: `unreliable_reports_clear_fence` | coin 0 was saved as A2, but only 4 servers hold it or are recovering, expected at least 5 | 283 | ff79a72 |
| Rule C needs every peer | 8: `unreliable_reports_clear_fence` | coin 0 was saved as A2, but only 4 servers hold it or are recovering, expected at least 5 | 552 | ff79a72 |
| Rule C needs no newer record | none |  | none | ff79a72 |
| Rule C takes the highest round | 1: `rejoin_ignores_higher_round` | expected `P1>A P1>A P1/1 P1>B P1/1`, got `P1>A P1>A P1/1 P1>B P1` | none | ff79a72 |
| An abandoned disk is discarded | 35: `abandoned_timeline_trusted` | S4 trusts a disk that is older than an incarnation under which it has served | 3 | ff79a72 |
| Only a successor of the last served ID discards | 2: `unknown_own_id_discards_disk` | S4 discarded an intact disk | 161 | ff79a72 |
| The served ID is stored first | 102: `serving_before_id_stored` | a heartbeat of S3 shows an unsynced log position or phase | 0 | ff79a72 |
| Discarded state is not reported | 1: `discarded_bytes_reported` | a message of S8 shows A2! for coin 0, but its synced and trusted state is 0 | 3 | ff79a72 |
| Discarded state is not compared | none | a message of S2 shows P1? for coin 0, but its synced and trusted state is 0 | 278 | e7e4623 |
| Discarded state is replaced | 2: `witness_advanced_after_write` | S4 kept a vote on coin 0 from a discarded disk | 310 | ff79a72 |
| No coin report before the new incarnation | 1: `reports_before_incarnation` | coin 0 was saved as A2, but only 4 servers hold it or are recovering, expected at least 5 | 608 | ff79a72 |
| Comparisons are of the current epoch | none | S1 trusts a disk that is older than an incarnation under which it has served | 106 | e7e4623 |
| The set is read from a recovery quorum | 1: `set_read_in_one_pass` | S8 trusts a disk that is older than an incarnation under which it has served | 98 | ff79a72 |
| Unreliable set replies are read twice | 1: `set_read_in_one_pass` | S8 trusts a disk that is older than an incarnation under which it has served | 98 | ff79a72 |
| The witness is checked | 23: `witness_advanced_after_write` | S4 serves without recovery from log position 2079, but has written up to 2116 | 3 | ff79a72 |
| The witness is advanced before the write | 6: `witness_advanced_after_write` | S4 serves without recovery from log position 2079, but has written up to 2116 | 77 | ff79a72 |
| A later position in a heartbeat starts recovery | 1: `TestServerResumedFromMemoryImageRecovers` | S4 has taken 1 incarnations, expected 2 | none | ff79a72 |
| Heartbeats wait for the sync | 102: `heartbeat_shows_unsynced_id` | a message of S2 shows an unsynced incarnation set | 0 | ff79a72 |
| Set replies wait for the sync | 97: `witness_advanced_after_write` | a message of S0 shows an unsynced incarnation set | 0 | ff79a72 |
| Query replies wait for the sync | 35: `witness_advanced_after_write` | a message of S3 shows P1/1>P for coin 0, but its synced and trusted state is P1/1 | 0 | ff79a72 |
| Endorsements wait for the sync | none | a message of S3 shows an unsynced incarnation set | 24 | e7e4623 |
| Replies wait for the sync | 96: `witness_advanced_after_write` | a message of S1 shows P1>A for coin 0, but its synced and trusted state is P1 | 0 | ff79a72 |
| The log is synced | 102: `witness_advanced_after_write` | a message of S0 shows an unsynced incarnation set | 0 | ff79a72 |

## The one that nothing noticed

The condition below is now part of "No fence clears below a newer record", which a scenario notices ([rollback-bound.md](rollback-bound.md)).

"Rule C needs no newer record" is redundant within the rollback bound. Rule C applies only when all 24 peers have reported. A
record that a peer reports had a certificate, and at most 6 of its 13 supporters can have lost it, so rule A has already adopted
it and no newer record is left. The condition stays because it is what keeps the coin fenced beyond the bound. This is
reasoned; no schedule covers it.

## Those that only an expectation notices

| Safeguard | Why no invariant broke |
|---|---|
| Rule B needs round 0; rule C takes the highest round | Rare rather than harmless. In two earlier runs seed 5 turned each into certificates for two tags in one epoch. |
| A sweep covers coins saved meanwhile; a wallet follows a round back | Liveness bugs that the random search found once in 150,000 and once in 20,000 schedules (simulator-findings.md). |
| A delivered AN counts only at its incarnation | It reopens the sweep bug. The coin then stays fractured until the audit, but its tokens were leaked in the trace, so the final convergence runs the owner's `repair`. |
| An approval is of the current epoch | The issuers did say yes for the current owner. No harmful schedule is known. |
| A fenced report is no attestation | A fenced vote on a disk that was not discarded is a real vote, and rule A counts it too. No harmful schedule is known. |
| Rule A needs the adoption threshold | Discarded records are never reported, so even one peer's record had a certificate. No harmful schedule is known. |
| A later position in a heartbeat starts recovery | A resumed memory image is outside the fault model, so only its own test has one. |

## What the first run missed

| Removal | Why it passed | What was added |
|---|---|---|
| A dead-round proof is for the current generation | The design's trace delays an old proof, but a query ends at the first quorum of replies, too few to show a dead round. | `dead_round_counts_old_generation`, where lagging servers' votes are miscounted. |
| Unreliable set replies are read twice | It takes three wipes in turn during one read. | `set_read_in_one_pass`. |
| A fenced report is no attestation | See above. | `fenced_vote_counts_as_attestation`. |
| The target verifies the tickets (expectation only) | The issuers check their own tickets again, but nobody then ties the AN to the tag. | `fix_with_foreign_number`. |
| The fence is durable (expectation only) | The trace had no saved transfer to lose. | The trace now has one. |
| Both epoch checks (liveness only), rule B's votes (expectation only) | Two servers held rival final records, neither of them saved. | An invariant that final records agree, and `rule_b_ignores_votes`. |

## What later runs missed

| Commit | Removal | Cause | Change |
|---|---|---|---|
| 15935f6 | A sweep covers coins saved meanwhile | A lookup answered the check that the trace delays. | The trace dropped that lookup. |
| ff79a72 | The same | The trace needed a notice to start the sweep. It dropped the wallet's requests before the first poll, which is now spread over 8 s, so no sweep ran during the restore. | A reply starts the sweep, and the trace holds its lookup until the server has recovered again. |
| ff79a72 | Issuers are distinct | It was noticed, but for the wrong reason. The target counts issuers in a set, so dropping the duplicate test alone changes no count, and the edit dropped the quorum as well. | The edit keeps the quorum and counts an approval once for each copy of its ticket. |

The sweep safeguard is still needed: without it the wallet marks the server as checked at the later incarnation, and the coin
that was saved during the sweep stays without its AN. At e7e4623 the trace passes with seeds 0 to 399, and without the safeguard
it fails with each of the 50 seeds tried (0, 8, ..., 392). The table entry now names the trace, which must fail.

## Rules for excess rollbacks, missed records and abandoned votes

Their 20 removals ran with the traces, the new scenario tests and 600 seeds or fewer, and each is noticed. The first run was weaker than it looked:

| Removal | Why it passed, or failed only by accident | Change |
|---|---|---|
| No fence clears below a newer record | All 24 peers reported in every test, so the record was adopted first. | A case in which one holder is down. |
| The three rules on waiting for reachable peers | Probably because the holders were the only serving peers in most cases, so that one of them was the source of the comparison. | Cases with 12 stale serving peers. |
| Each round may stall longer | A bug: forgetting round 0 also reset the age of round 1. | Ages are kept by round. |
