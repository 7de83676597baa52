# restore-ignores-intact-commit-log

An independent tester, a model, deleted `wallet.key` and `wallet.db` and restored a backup there. A key in the intact commit log paid again.

**Cause.** The restore renamed the log unread.

**Fix.** It first refuses the logged keys that the backup lacks. The log can also be copied into a new directory before a restore.
The checksums need the lost database's file ID and are skipped: a damaged tag matches no key.

**Cost.** A log that cannot be read fails the restore. A host cannot tell its later wallets' tags from another host's, and keeps both.

**Test.** `TestRestoreRefusesTheKeysInTheCommitLogOfALostDatabase`.
