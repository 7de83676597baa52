# failed-restore-renames-database

A lead from a tester, a model, reproduced in a Go test.

**Symptom.** A directory had lost `wallet.key`. The restore of another wallet's truncated backup failed there, after it had renamed `wallet.db` and `fleet.toml`. A restore of the right seed would then start without the history.

**Cause.** The files were renamed before the backup was read to its end.

**Fix.** The import writes `wallet.db.imported`, which takes its name after the other files are renamed. Renaming them from the import's last step was rejected: the import would already have followed a linked `wallet.db`, and replaced its target.

**Cost.** One more rename and directory sync in `init` and `restore`.

**Tests.** `TestTruncatedBackupLeavesAnotherDatabaseInPlace`. `TestRestoreKeepsTheLinkedDatabaseOfAnotherWallet` passed before too.
