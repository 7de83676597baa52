# A catch-up filled the data disk

Case: `catch-up-fills-data-disk`, found by an independent tester, a model, at 23ae138.

**How it showed.** A server restored a snapshot that predated a transfer of every coin, and exited with "no space left on device" at every start.

**Cause.** Catch-up logs 33 bytes for each adopted coin, and the documented disk has 26 beside the table. A checkpoint starts up to 10 s late, and frees logs only at its end.

**Fix.** The store measures the free space as its log grows. The log's budget is a third of that space and its own size, and a checkpoint is due at half the budget at the latest.
Catch-up starts a range only if every coin in flight would fit the budget. Otherwise it waits, and the checkpoint skips its jitter, its pauses and its wait for a snapshot.
The other two thirds let an empty disk's checkpoint write 41 bytes for each logged coin.

**Rejected by reasoning.** Pausing at twice the fixed limit would slow a catch-up on a large disk, and help no disk below that size.

**Cost.** With less than 1.6 GB free, a full-size server writes checkpoints more often. A catch-up on a full disk waits, with an error for each failed checkpoint, where the server used to exit. One `statfs` for each 256 KiB of log.

**The script changed.** Its 6.67 MB could not hold the table of 4.1 MB and the copy of one segment, 2.7 MB, so no checkpoint was possible.
It now builds tables of a million coins, with the same 67 bytes a coin, and also requires the first start to succeed with every changed coin. It fails without the fix.

**Tests.** `TestCatchUpWaitsForCheckpointsOnASmallDisk` covers a stale and an empty disk, and `TestJitterEndsOnceTheCheckpointIsUrgent` the jitter.

## A disk below 10 MB of spare space

Case: `catch-up-fills-tiny-disk`, which has the tester's original sizes and stays open.

The smallest unit of a catch-up logs 2.2 MB, and that of a checkpoint copies 2.7 MB. Smaller ranges would not suffice, and smaller segments need a new format.
The manual now states a minimum of 10 MB beside 41 bytes a coin, and a commit or checkpoint that finds the disk full names it. The case requires that error, and its control passes at exactly that minimum.
Until the disk has that space, the server exits or waits, and does not serve.
