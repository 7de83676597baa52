# A long dump slowed every commit

A tester, a model, kept `pg_dump` open. In 50,000 commits their latency rose from 0.6 to 1.8 ms.

**Cause.** Each commit updated its term's row. The dump's snapshot keeps every version, and each lookup read them all.

**Fix.** A commit only locks that row, and the log gives the count. A takeover reads it in a second statement, which sees a commit for which the first has waited. Only a commit that creates accounts still updates the row.
An update by `ctid` was rejected: the unique index, the renewals and the standby's polls would still read every version.

**Cost.** The tables have format version 2 from a takeover until the next clean stop. A standby of v0.5.0 exits when it sees that. No table changes, so nothing is migrated.

**Tests.** `TestCommitUpdatesNoRow` and `TestTakeoverIncludesTheCommitForWhichItHasWaited`. The case `postgres-host-of-earlier-release-opens-whole` takes over from v0.5.0, and goes back.
