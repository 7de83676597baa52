# One coin with a value stopped a catch-up on a slow link

Case: `value-ranges-flood-slow-link`. Found by a tester, a model.

**Symptom.** In a fleet with a unit, a wiped server behind 2 Mbit/s did not serve after 150 s. It received 37 MB for a table of 560 kB.

**Cause.** Coins with a value have IDs from 2^31 on, and three things scaled with the highest ID:

- Every heartbeat to a recovering server had a bitmap of the empty ranges, of 4 to 7.7 kB.
- The catch-up's progress counted the empty blocks. The estimated time to serve was therefore at its maximum, at which relays send no early fix.
- A table of any size got huge pages for its heap.

**Fix.** A heartbeat lists the bounds of each run of empty ranges. The progress and the choice of huge pages omit the empty ranges.

**Cost.** The heartbeat's encoding changed, within wire version 5. A run takes 2 to 6 bytes, so a table with thousands of separate ranges has larger heartbeats than before.

**Tests.** `TestCatchUpTrafficIsIndependentOfTheHighestCoinID`, `TestCatchUpProgressOmitsEmptyRanges` and `TestOccupiedBlocksOmitEmptySegments`.
