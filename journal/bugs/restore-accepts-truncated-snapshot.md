# restore-accepts-truncated-snapshot

An independent tester, a model, cut a snapshot's log in half, as an interrupted copy would. `server restore` exited 0 and replaced intact data. Thousands of coins that had not changed since the snapshot were fractured; none was lost. 23ae138 has the bug too.

**Cause.** The restore read every log as a crashed server's, whose incomplete last batch is normal.

**Fix.** Only a directory with a `lock` file can have been a running server's. In any other, bytes after the last complete batch must be padding. A corrupt last batch of a snapshot is thus refused too.

**Cost.** A copy of a crashed server's directory without its `lock` file can be refused, and nothing is changed.

**Second fix** (`restore-accepts-log-cut-between-batches`, `restore-accepts-truncated-upgrade-copy`). A log that ends exactly after its header or a batch is that of a valid older snapshot.
The runbook's copy before an upgrade has a `lock` file, so that any cut of its log passed. Every snapshot, restored copy, archive and cleanly stopped directory now records its log's end.

| Where | Why or why not |
|---|---|
| A field of the manifest | The upgrade's copy must stay in the earlier release's format, which has no such field. |
| A last batch in the log | The same, and the cut removes it. |
| A file `log-end` | Chosen. Earlier releases ignore it. It names the manifest's start, so that it lapses with their next checkpoint. |

A current snapshot without the file is refused. A crashed server's directory and an earlier release's snapshot cannot have one; a cut there is a rollback, which fractures coins and loses none.

**Third fix.** A stopped earlier release's directory has a `lock` file and no `log-end`, so any cut passed for a crash. Since 3ef1663 a server keeps a file `process-N.lock`
there, which is durable before its first append and which only a stop removes. Without it, the log must now end with a complete batch.
A torn batch of 5d13407, which has no such file, is refused too; the error says to start and stop that release once, which cuts it.

**What no reader can detect.** A log cut exactly after a batch is, byte for byte, that of a server that stopped there, and no other file of those releases changes with a commit.
The zeros after the last batch prove nothing: a start removes them, and a large batch or a small log gets none. The witness has the true end, but is in no copy.
A cut within a crashed server's batch is likewise that of a power loss during the append. Both count as a rollback of one server.

**Tests.** `TestRestoreRefusesATruncatedLogOfAStoppedEarlierRelease`, which fails without the third fix, `TestRefusedRestoreChangesNothing`, `TestRestoreAcceptsTheTornTailOfACrashedServer`, `TestRestoreRefusesEveryTruncationOfACopy`, and the scripts.
