# snapshot-keeps-trust-mark

A tester, a model, found it on real processes. It showed a skipped safeguard, not a wrong answer.

**Symptom.** A snapshot was taken between `server trust` and the end of that recovery. Restored after the server had recovered from another disk, it was not discarded.

**Cause.** The mark is in the store's metadata, which every copy has. Only the live disk clears it.

**Fix.** `server restore` appends metadata without the mark to the copied log, before the manifest completes the copy. A killed restore thus leaves no marked copy.
Data without the mark is copied unchanged, so the release that wrote it still opens an upgrade's copy. Every release with the mark has today's store and lineage versions.

**Rejected,** by reading. Opening the store after the restore leaves the mark after a kill, and migrates an upgrade's copy. Clearing it in `server snapshot` misses existing snapshots and stopped data directories.

**Cost.** An operator who restores after `server trust` must trust again; the runbook has that order.

**Tests.** `TestRestoreDropsTheTrustMarkDespiteACrash`, `TestRestoreKeepsTheVersionOfAnUntrustedLineage`, and the script.

## A copy that bypasses restore

A model reproduced `copied-data-keeps-trust-mark` with `cp -a`; a block-level snapshot keeps the mark too. The copy recovered like a disk that an operator has just trusted.

I first thought that no fix exists: `server trust` ran offline, and stored the same bytes before and after the disk was abandoned. The order can be seen if the command stores
something that only exists afterwards, and an incarnation's random ID is that.

| Option | Result |
|---|---|
| A mark in the runtime directory | It would not survive a reboot, after which the last copy of a record could be discarded. |
| A mark bound to the directory's inode | It misses block-level copies. |
| Name the highest incarnation number | Two timelines share numbers, and a lying peer could name a future one. |
| Name every ID | Up to 128 for each server, which no operator can type. |
| **Name the latest IDs, which cover their predecessors** | Built. Usually one ID. |

The IDs come from any peer's `/status.json`, or from `--incarnation`. One peer's word suffices, because a false ID overrides nothing.
Too few names are safe too: the disk is discarded with a copy and a warning, as it would be without the mark. So the command does not fail when no peer answers.

The field is optional, so the lineage keeps version 4, and an earlier mark overrides nothing.

**Limits.** The mark is judged at the end of the set read, so an outdated one still skips that read's wait for operators, before its disk is discarded.
A disk that was marked in a rehearsal skips the check for foreign disks in production, if that server has not recovered there since.

**Tests.** `TestTrustMarkOverridesOnlyTheNamedIDsAndTheirPredecessors`, `testSnapshotAndRestore` of the runbook, and the script.
