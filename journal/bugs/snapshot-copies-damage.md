# snapshot-copies-damage, damaged-segment-in-snapshots

**Found by** two testers, both models, at 23ae138.

**Symptom.** One flipped bit in a running server's log or segment went into every snapshot. Each exited 0, and two of them evicted the intact ones.

**Cause.** A snapshot copied bytes, and only a restore verified them. A segment without changes is never rewritten, so its damage stayed.

**Fix.** Before it writes the manifest, the server reads the copy back. Each segment must have the checksum that the server last wrote or loaded, and the logs
must end at the durable mark. That also finds a missing or stale file, and a corrupt last batch, which a load takes for a torn write.
On damage the snapshot fails, `store_damaged` becomes 1, and a checkpoint rewrites every file from memory. Without that, snapshots
would fail until a restart, which drops the segment's 65,536 coins.

**Rejected.** The restore's verification loads a second table: 2.6 GB at 60 million coins, on a machine with 4 GB.

**Cost.** A snapshot reads its copy once more. Damage on the backup disk is reported like that of the data disk.

**Tests.** `TestSnapshotOfDamagedFilesFailsUntilTheNextCheckpoint` in `internal/store`, and `TestDamagedDataIsNeitherCopiedNorTrusted` in `deploy`.
