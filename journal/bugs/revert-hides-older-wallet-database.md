# revert-hides-older-wallet-database

An independent tester, a model, copied a new wallet's `wallet.db`, ran one command of 23ae138, returned, paid under a key, and put the copy back. No restore started, and the key paid again.

**Cause.** 23ae138 writes the file ID as 0, so the commit log was rebuilt under that ID. The copy had the original random ID, and the log looked like another database's.

**Fix.** A log of ID 0 with later commits is a rollback for a database of any ID, which then takes ID 0.
`revert-hides-older-token-database` showed the same for `tokens.db`. The return also discarded its log, which no history refills, so a token that was replaced before going back revived too. A new `tokens.db` therefore has ID 0 from the start.

**Limit.** 23ae138 logs nothing, so an older `tokens.db` keeps the tokens that only that release replaced, as after a first upgrade. A copy that is put back while 23ae138 runs can go unnoticed, as in that release.

**Cost.** An unrelated database with fewer commits that is put beside such a log counts as an older copy. So does the new `tokens.db` after a removal, which logs one warning and has no token to lose.
Another host's `tokens.db` with fewer commits, copied in after this one has issued tokens, loses the tokens of those wallets.

**Tests.** `TestCopyFromBeforeTheLossOfTheFileIDIsARollback`, `TestReplacedTokenStaysRevokedAfterAReleaseWithoutCommitLogs`.
