# The check after the last fixes

Three models that had written none of the code ran it. The last change of product code is 703385a.

| Check | Commit | Result |
|---|---|---|
| 1,000,000 new simulator seeds | 83a9947, whose simulated product code is final | [Two failed](simulator-findings.md): a false alarm of the checker, and [an open bug](bugs/restore-misses-coin-behind-unsaved-record.md). |
| Removal of each safeguard | 83a9947 | All 233 were noticed. |
| The testers' 151 original scripts | e1b11b1 | 135 passed, and 14 failed as [open bugs](open-bugs.md). The other two are below. |
| 45 further scripts of `test/cases/slow.txt` | e1b11b1 | 36 passed, and 7 failed as open bugs. The other two are below. |
| Upgrade from 23ae138 and back, under load | e1b11b1 | In three runs with 27,597 calls, no coin was lost or credited twice, and all ended healthy. |
| Recorded load under faults | e1b11b1 | Six of seven runs passed every rule. Their power losses dropped no unsynced write. |
| The README's demo and tests in a fresh clone | e1b11b1 | Both passed. |

## What did not pass

- The original `catch-up-fills-data-disk` is the open `catch-up-fills-tiny-disk`. The original `upgrade-from-v0.1.0-stops` installs no binary, so the runbook's `sync` of it fails. The copies in `test/cases` pass.
- The original `corrupt-server-double-spend` passes although its bug is open; the copy shows it.
- At a load average above 200, `keyless-flood-blocks-large-repair` failed its set-up, and `peer-reboots-stop-catch-up` reached 87% in its time. Both passed on quiet cores, the second in 140 s against 114 s at 221f25c. That fits [the cost of a later fix](bugs/peer-reboots-throttle-lossy-catch-up.md).
- In one recorded load, 42 of 2,515 calls returned more than 5 s after their timeout. A separate fleet stalled in the larger of the two periods too, at a load average above 230, and the seed then passed twice. A stall of the machine is inferred, not shown.
