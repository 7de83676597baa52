# linked-database-conversion-locks-out

An independent tester, a model, upgraded a wallet of 3ef1663 whose `wallet.db` was a link into a directory that only root may write. It did not open.

**Cause.** The conversion created a lock file and a temporary file beside the link's target.

**Fix.** It now locks the target itself, appends the new tree to it, syncs, and replaces the meta pages. Until that last write the file is still the old database, and a failure truncates it to its old size.
A `tokens.db` of that release had the same need, and is converted in the same way.

**Rejected.** Converting in the wallet's directory and copying the result over the target: after a crash the only whole copy would be in a directory that may not persist.

**Cost.** The converted file keeps the old pages as free space, and so does each killed attempt. On Windows, where a database has no lock, nothing excludes a simultaneous conversion through a second link.

**Tests.** `TestLinkedDatabaseIsConvertedWithoutANewFileBesideIt`, `TestConversionInPlaceSurvivesEveryCrash`.
