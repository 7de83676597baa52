# clock-step-deletes-undelivered-events

A tester, a model, set a daemon's wall clock 31 days ahead for one commit while its webhook receiver was down. The receiver then got 1 of 22 events. A clock that starts in the past and is corrected does the same.

**Cause.** Expiry compared each row's time with one reading of the wall clock.

**Fix.** The log stores a mark at its first commit a day or more after the last mark, and deletes what precedes the oldest of 32. One reading of the clock thus counts for one day at most.

**Rejected.** Keeping undelivered events for ever lets a dead receiver fill the disk, and does nothing for a reader with a cursor. The monotonic clock does not outlast a command.

**Cost.** One more row, which v0.5.0 ignores. A log with few events keeps them for 31 days with an event, and an upgraded log deletes nothing in its first 31.

**Tests.** The case, and `TestStepOfTheWallClockExpiresNoEvent`. The two tests of expiry skipped 30 days in one step; they now commit once a day, and assert the same.
