# second-restore-frees-refused-keys

An independent tester, a model, restored a backup twice, each time with a copy of the last directory's commit log. A key that the first restore refused paid after the second.

**Cause.** The first restore moved the logged keys into `wallet.rollback`, and its new log got only the stored ones.

**Fix.** The backfill logs the refused keys too. It skips a tag if the log has it or its counterpart, since a release with a later count would free its key.

**Limit.** A complete log gets no backfill, so it lacks the keys that a later restore into that directory refuses. The manual and the error now name `wallet.rollback` too.

**Cost.** 24 bytes of log for each refused key.

**Tests.** `TestCommitLogCarriesRefusedKeysThroughRepeatedRestores`; `TestBackfillOfALostReleaseFreesNoLaterUseOfItsKey` guards the skip.
