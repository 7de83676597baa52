# restored-key-is-freed-by-damage

An independent tester, a model, restored a host, destroyed the rows of its sends, ran `recover`, and repeated a send. The key paid again.

**Cause.** A salvage refuses the logged keys that it drops, but only a new key was logged. The log was empty after a restore or an upgrade.
It also lacked the keys of the last commits after a kill or a power loss, since it is written after the commit and never synced.

**Fix.** The log's header now says whether it is complete, with its record count and the time of its last write. An open that finds it incomplete adds the stored keys that it lacks.
Those get the current commit count, so a later rollback would take them for lost; it therefore omits the keys that the older database has.
A restore into an existing directory dropped the backup's lost keys, and now adds them.

A log that existed but could not be opened counted as empty, as the tester later noted. A salvage of a damaged history now fails then (`TestSalvageFailsIfAnExistingCommitLogCannotBeOpened`).

**Rejected.** Logging in the importer covers a restore, but neither 23ae138's databases nor a kill. Reading the whole history after every kill would delay a large host's restart.

**Limit.** A row that was destroyed before this release first opened the database, or together with the log, has no tag.

**Cost.** The first open after a restore, an upgrade, a rollback or a power loss reads the whole history once: 1.4 to 1.6 s for a million receives, on 3 cores. After a kill within a commit, an open reads the log and each wallet's newest operations.
A failed read there fails the open. The header has a new tag, which earlier readers ignore.

**Tests.** `TestSalvageRefusesKeysThatTheCommitLogHadMissed`, `TestRollbackAfterABackfillLosesOnlyTheLaterKeys`, `TestOpenLeavesACompleteCommitLogUnchanged`, `TestRestoreIntoAnExistingDirectoryAddsTheLostKeys`.
