# An older copy of a database went unnoticed

Cases: `older-wallet-database-hides-coins`, `older-wallet-database-pays-twice`, `older-token-database-revives-token`. Reproduced by an independent tester, a model.

**Symptom.** With an earlier `wallet.db` put back, saved coins vanished and a key paid again. An earlier `tokens.db` revived a replaced token.

**Cause.** Nothing outside a tree file recorded its last commit.

**Fix.** Each database has a commit log beside it: the last commit's count, and a tag for each key of a send or mint, or for each issued token. It is written after the
commit and checksummed with the database's random ID, so it can only lag, and garbage or another database's log is ignored. A higher count proves a rollback. Every wallet
then gets an unfinished restore, exactly the lost keys are refused from then on, and exactly the replaced tokens are deleted. The count jumps past the log, so that undoing the mistake is noticed too.

**Rejected.** Refusing the file locks out a copy of a live directory, whose two files are read at different times, and sends the user to `restore`, which forgets the keys.
A count alone can only refuse payments until the scan ends, which a daemon reaches within seconds, and a client's retry then pays again.

**Mistake.** The first version left a log that root created as root's, and followed a link in its place; `TestScripts/root` showed the former.
`TestWalletSyncsBeforeItSendsOrReports` paired early databases with the final log; it now replays the log too, and so checks that the log never leads.

**Not fixed.** A rollback of the whole directory looks like a history in which nothing happened. A power loss can drop the log's last writes. As after any
restore, the coins of a lost payment that is still unclaimed count as owned, and an outcome that was unreported in the copy can be reported once more.

**Cost.** One unsynced write for each commit, a second with a new key, and 24 bytes for each key or token. A live copy may start with a restore.
The file ID takes a field that earlier releases ignore.

**Tests.** `TestOlderDatabaseFindsItsCoinsAndPaysNoKeyAgain`, `TestRollbackIsHandledWhereverTheOpenCrashes`, `TestReturnToTheReplacedDatabaseIsARollbackToo`,
`TestUnusableCommitLogLeavesAnIntactWalletAlone`, `TestOlderTokenStoreRevivesNoReplacedToken`.
