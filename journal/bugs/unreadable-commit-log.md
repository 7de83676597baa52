# An unreadable commit log locked out an intact wallet

A lead from a review by a model, confirmed with injected I/O errors. No release has the fault.

**Symptom.** If `wallet.db.commits` opened but a read of it failed, the wallet did not open. `tokens.db` uses the same code. A failed open or write was already only a warning.

**Cause.** Every read error was returned, although the log is advisory. The salvage also required the log when no operation was lost, and a failed close of the log failed `Close`.

**Fix.** After a failed read the header is still tried. If nothing readable shows a later commit, the database opens with a warning, and the log
is not written until the next start, which can then still find a rollback. The read error remains where keys are known to be lost: after a rollback that the readable part shows, and in the salvage of a damaged history.

**Cost.** An older database whose log is unreadable too opens unnoticed, as with a missing log, and a lost key can then pay again. Keys used during such a run are not logged.
Each commit of that run hides one lost commit, with its keys, from the later start; the first version of the test expected otherwise, and failed.

**Tests.** `TestFailingCommitLogLeavesAnIntactWalletUsable`, `TestUnreadableCommitLogKeepsItsEvidenceOfARollback`.
