# revert-hides-older-wallet-database

An independent tester, a model, copied a new wallet's `wallet.db`, ran one command of 23ae138, returned, paid under a key, and put the copy back. No restore started, and the key paid again.

**Cause.** 23ae138 writes the file ID as 0, so the commit log was rebuilt under that ID. The copy had the original random ID, and the log looked like another database's.

**Fix.** A log of ID 0 with later commits is a rollback for a database of any ID, which then takes ID 0. `tokens.db` uses the same code.

**Limit.** By reading: 23ae138 logs nothing, and the return starts a new log, which only `wallet.db` fills from its history. An older `tokens.db` therefore drops only the tokens that were replaced after the return.
A copy that is put back while 23ae138 runs goes unnoticed, as in that release.

**Cost.** An unrelated database with fewer commits that is put beside such a log counts as an older copy. So does the new `tokens.db` after a removal, which logs one warning and has no token to lose.

**Test.** `TestCopyFromBeforeTheLossOfTheFileIDIsARollback`.
