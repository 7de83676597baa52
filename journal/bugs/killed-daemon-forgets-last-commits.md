# A killed daemon did not notice the loss of its last commits

This was a documented limit. `database.position` was written each second. If the daemon was killed and the database returned to a snapshot of that second, no gap began: a key paid again, and a replaced token worked.

**Fix.** Each commit overwrites the file before it is acknowledged or readable, and after the database has it, so a crash begins no false gap. The file is padded to 256 bytes, so that one write within one sector replaces it. v0.5.0 reads that form too.
A daemon that cannot write the file ends its term, where it only warned before.

**Cost.** One unsynced write for each batch of commits. Together with [the new pools](database-connections.md), a one-row commit to a local server without `fsync` went from 97 to 99 µs to 104 to 122 µs (three runs each, on a busy machine).

**Left.** The sync still runs each second, since one for each commit would double its latency. So a power loss of the daemon's machine, together with a snapshot of the database from that second, goes unnoticed unless the standby has seen the commit.
So does the promotion of a replica that lacks a whole term whose daemon is lost too: [no rule can tell](../failover-check.md) that from a complete history.

**Tests.** `TestKilledHolderNoticesTheLossOfItsLastCommit` and `TestCommitWithoutItsPositionIsNotAcknowledged` fail without the write.
