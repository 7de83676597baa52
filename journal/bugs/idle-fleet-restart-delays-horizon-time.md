# A restart of an idle fleet moved logical time back

A tester, a model, restarted a fleet after 45 idle seconds. A later `horizon_time` was 34 s after a payment whose coin was fractured.

**Cause.** A server logs its stamp only after a change, and its clock resumed from the log.

**Fix.** The write with which an idle server times its disk now holds the logical time and the log's position. A start resumes from it if the log still ends there.
The log, and thus each horizon, is unchanged. A write at shutdown alone would miss crashes.

**Cost.** An idle server syncs every 4 s instead of every 10 s. The length of an outage of the whole fleet still delays `horizon_time`.

**Logging the stamp while idle** passed the simulator, but each such entry holds all replies until its sync, and wakes the fast ticks: idle CPU use rose from 3.0 to 3.5% of a core, in one measurement at 2 s.
It also shifted the timing of two seeded tests past their limits, which shows how narrow those are:

- At 2 s, `TestStormGetsAShareOfASaturatedTarget` failed. Without any change it fails with `-first-seed` 5, 7 and 8, of 1 to 8, and takes 22 s or more for a limit of 15 s.
- At 5 s, seed 680 of `TestKnownCausesOfLateRepairs` took 11.25 s instead of 10.45 s, for a limit of 10.96 s.

**Tests.** The case, and `TestRestartOfAnIdleServerKeepsLogicalTime`.
