# A host's restore omitted the token store's commit log

An independent tester, a model, read that the restore procedure copied `tokens.db` but not `tokens.db.commits`. A test confirmed it: an older `tokens.db` in the restored directory revived a token that had been replaced before the restore.

**Cause.** Only the commit log knows of replacements that an older copy lacks, and the procedure predates that log.

**Fix.** The procedure copies `tokens.db*`.

**Cost.** None.

**Test.** `TestHostRestoreCopiesWhatRevokesAReplacedToken`, which takes the pattern from the manual.
