# Review of changed checks

A reviewer, a model that wrote none of these changes, judged whether each was justified and as strict as before. It ran each mutation below on a copy of the code.
"Read" means that it only read the change.

| Change | Verdict | Evidence |
|---|---|---|
| 4e3a223: a payee may fix before its save | Justified | It needs the proof of a save. Tests notice a rule without that proof, or with another wallet's (new). |
| c2fffad: an omitted coin shows no generation | Justified | A relayed ticket gives no reason. A new test notices an omitted coin that is recorded as covered. |
| 27a0975: the audit omits lost servers | Justified | Such a run never passes. New tests notice if the report or `CheckRecord` lets it. |
| e7b46dc: a synced set may shrink | Justified, too wide; **narrowed** | It accepted any number of unsynced entries outside the epoch. A state of the same sync must now have that size. |
| 018f0ab: unminted coins beside a faulty server | Justified, too wide; **narrowed** | It excused every vote, and now only abstentions. Its manual repair was already gone. |
| f6345d7: no alert check beside a faulty server | Too wide; **narrowed** | Each logged alert must name that server. The log omits further conflicts for 10 s. |
| bd84c17: a test timeout of 30 minutes | Justified | Read. It includes the wait for a fleet slot, and bounds no behavior of the product. |
| d999af8: a test in virtual time | Justified | With c61caa4 it notices an early drop, and the drop of a live role. |
| 1e5b94d: two exemptions | Stricter | Tests notice a window of synced states that never closes, for replies too (new). |
| 0aff53f: the serving state of the same sync | Justified | It lasts three ticks past the flush. An older gap is **closed**: a server in a recovery without a write counted as serving. |
| a026dec: a stale process's unusable vote | Justified | Its scenario fails without it. Storing that rival is still a violation (new test). |
| fc562d2: two expected failures became tests | Justified | Both seeds pass, and each test notices the removal of its fix. |
| 8b29329: one safeguard became two | Justified | Both removals are noticed. |
| `foreign-data-enacts-succession` | As strict, for the new refusal to start | It fails if a copy uses its adopted fleet. |
| `copied-data-revives-mint-key` | As strict | It fails if a copy ignores its adopted fleet. |
| `outdated-fleet-file-revives-mint-key` | Stricter | It fails if a start ignores the adopted fleet. |
| `catch-up-fills-data-disk` | Justified | It fails without the log budget. With the former 100,000 coins it still fails, since no checkpoint fits in 6.7 MB; 250,000 pass. The manual gives a size only for 60 million. |
| `TestErrorNamesExhaustedFileDescriptors` | As strict | It fails if the cause is not named, or the slow disk is always blamed. |
| `TestServersOwnIncarnationNumberCountsOnlyInTheEpochOfItsReply` | As strict | Each of its two cases notices a mutation of the ledger. |
| `TestWalletNamesAnotherWireVersion` | As strict | It notices a wrong threshold, and the wrong side being told to upgrade. |
| `TestRepairWithProofsEndsOnASlowLink`: 4 times the transfer time | Needed for one link; **3 restored** for the others | They take 2.2, 1.8, 1.5 and 3.5 times, in virtual time. It notices a proof window that is absent or never shrinks. None of nine mutations was found to separate 3 from 4. |
| The other changed tests and scripts from faa68d2 to 6173699 | As strict or stricter | Read. They add assertions, move, name exit codes, or follow a changed exit status, signature or memory charge. |

The tests of the three narrowed rules and the closed gap are in `internal/verify/simulator/exemption_test.go`, and failed before. With the stricter checks, seeds 12,100,000 to 12,139,999 had no failure,
and the 21 safeguards of syncs, discards and own IDs were noticed.
