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

`copied-data-keeps-trust-mark` is open. A model reproduced it with `cp -a`; a block-level snapshot, or the restore of 23ae138, keeps the mark too.
The copy must date from between `server trust` and the end of that recovery. It then recovers like a disk that an operator has just trusted. No wrong answer was shown.

No fix was built. `server trust` runs offline and stores the same bytes before and after the disk is abandoned, so the server cannot tell the order.
A mark in the runtime directory would not survive a reboot, after which the last copy of a record could be discarded. One bound to the directory's inode changes the stored format, and misses block-level copies.
