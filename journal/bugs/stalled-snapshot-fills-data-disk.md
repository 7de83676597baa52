# stalled-snapshot-fills-data-disk, hung-snapshot-stops-checkpoints, stalled-backup-disk-stops-server

**Found by** three testers, all models, at 23ae138.

**Symptom.** The backup disk stalled during a snapshot. No checkpoint ran, the log filled the healthy data disk, and the failed server neither exited nor logged.

**Cause.** A snapshot held `checkpointMutex` during all its I/O. Checkpoints, archives and `Close` waited for it.

**Fix.** The snapshot holds the mutex only while it lists the store's files and their checksums. A checkpoint waits for it until the log has 1.5 times its
limit, and then runs; `Close` and archives do not wait. The snapshot's verification shows whether a file was replaced meanwhile, and it then fails with `ErrSnapshotTooSlow`.
After 15 minutes the server logs a running snapshot and counts it as failed, and a request that waits behind it fails.

**Rejected.** A timeout cannot interrupt a system call. Hard links or open descriptors would keep the replaced table and logs on a disk that has no space for them,
so the copy reopens its source for each megabyte.

**Cost.** A snapshot on a slow disk can now fail instead of delaying a checkpoint. It gets at least the time in which the log grows by half its limit,
128 MiB at full size, unless a checkpoint was already overdue. A stop no longer waits for a snapshot.

**Test.** `TestStalledSnapshotBlocksNeitherAnOverdueCheckpointNorClose` in `internal/store`. `TestStalledSnapshotCountsAsFailedAfter15Minutes` in `internal/daemon` covers the report.
