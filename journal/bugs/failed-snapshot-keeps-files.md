# failed-snapshot-keeps-files

An independent tester, a model, took a snapshot on a disk with space for the coins and not for `adopted-fleet.toml`. It failed and left a manifest, so its rerun was refused, and a restore accepted it beside an outdated fleet file.

**Cause.** The adopted fleet and the records of signatures were written after the store's copy was complete.

**Fix.** The store writes them before the manifest, and removes them after a failure.

**Cost.** A failed write of a signature's record now fails the snapshot. An unreadable record is still only a warning.

**Tests.** `TestFailedSnapshotLeavesNoFile` and `TestInterruptedSnapshotIsRefusedOrComplete`, which now have extra files.
