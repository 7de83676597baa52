# restore-accepts-truncated-snapshot

An independent tester, a model, cut a snapshot's log in half, as an interrupted copy would. `server restore` exited 0 and replaced intact data. Thousands of coins that had not changed since the snapshot were fractured; none was lost. 23ae138 has the bug too.

**Cause.** The restore read every log as a crashed server's, whose incomplete last batch is normal.

**Fix.** Only a directory with a `lock` file can have been a running server's. In any other, bytes after the last complete batch must be padding. A corrupt last batch of a snapshot is thus refused too.

**Cost.** A copy of a crashed server's directory without its `lock` file can be refused, and nothing is changed.

**Open** (`restore-accepts-log-cut-between-batches`). A log that ends exactly after its header or a batch, or whose rest is zeros, is that of a valid older snapshot.
A second tester showed that the runbook's copy before an upgrade has a `lock` file, so that any cut of its log passes (`restore-accepts-truncated-upgrade-copy`). It may hold a crashed server's torn tail, like a plain copy of a data directory.
Storing the log's end in the snapshot would show it. That extends the format for a fault that loses no coin, and was not built.

**Tests.** `TestRefusedRestoreChangesNothing`, `TestRestoreAcceptsTheTornTailOfACrashedServer`, and the scripts.
