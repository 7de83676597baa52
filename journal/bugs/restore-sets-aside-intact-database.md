# restore-sets-aside-intact-database

An independent tester, a model, deleted `wallet.key` and restored the seed into the same directory. The restore renamed the intact `wallet.db` without a message, and a keyed `send` paid again.

**Cause.** Only the key file meant that a wallet exists, so any database without one counted as the remains of an interrupted run.

**Fix.** A restore that finds a database of its own seed, of any version, writes only the missing files and then treats the directory as an existing one. It still renames any other database,
now with its commit log and a warning.

**Cost.** After a restore that was killed just before its key file, a restore of a newer backup into that directory is refused, as it already was after the key file. A database without a readable wallet header counts as another wallet's.

**Tests.** `TestRestoreKeepsTheDatabaseOfALostKeyFile`, `TestRestoreKeepsOnlyADatabaseOfItsSeed`.
