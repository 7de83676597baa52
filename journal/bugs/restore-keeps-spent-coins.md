# A restore took undecided coins for owned

Cases: `restore-keeps-spent-coins`, `restore-keeps-spent-coins-in-partition`, `send-during-restore-voids-payment`, `restore-blocked-by-unrelated-coin`, `sends-during-restore-exhaust-host`. Independent testers, which are models, found them.

| Symptom | Cause | Fix |
|---|---|---|
| `restore` exited 0 with coins that a payee had saved, and `send` paid with them. | A held coin counted unless it was spent or had no quorum, and a found one if its old record was saved. | One rule for both: 13 servers attest neither a later record nor a vote. They share a server with every certificate. Any other coin that is not spent or unknown is undecided; the restore stays unfinished, and no send takes it. |
| With 18 servers, a stranger's fenced coin left a restore with none of its 5 coins. | The first page without cover ended its range, and dropped its candidates. | The range continues and stores what it verifies, but its progress no longer advances. A host's download does the same. |
| A send during a restore voided a payment, although 7 other coins were free. | The order of selection was reversed only at the end of the restore. | A recreated wallet takes its oldest coins from the start. |
| 200 sends during a restore never finished, and took 911 MiB. | Each checked the whole wallet. | They wait for one check. A check that is cut short keeps what it decided. They now take 1.0 s and 59 MiB. |

**Rejected.** Calling every `pending` coin undecided would let one faulty server's vote block a restore. Listing fenced IDs in a scan's reply needs a wire change, and the restore stays unfinished either way.

**Cost.** A restore fails with `no_quorum` where it used to guess. While it is unfinished, the balance still counts a backup's undecided coins, with `restore_unfinished`; the marks are in memory, so each process checks again.
Repeating `restore` on a finished wallet during an outage now leaves it unfinished. No format changes.

**Tests.** `TestRestoreAdoptsNoUndecidedCoinAndEveryOther`, `TestUndecidedHeldCoinKeepsTheRestoreUnfinishedAndIsNotSent`, `TestAbandonedVotesOfAMinorityDoNotBlockARestore`, `TestFenceOnAnotherCoinHidesNoCoinFromARestore`,
`TestRecreatedWalletSendsItsOldestCoinsDuringAndAfterTheRestore`, `TestConcurrentSendsDuringARestoreShareOneCheck`. The last also showed that a cancelled search returned `ErrNoQuorum` instead of the context's error, which is fixed.
