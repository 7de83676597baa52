# Ordinary faults of database connections stopped a host

Testers, which are models, showed these with real daemons. Each name is a case that failed before the fix.

| How it showed | Cause |
|---|---|
| `tls-only-database-failover-ends-daemons`: both daemons exited with code 2 during a promotion. | After it had found a read-only server, the driver tried again without TLS. Any refusal counted as permanent. |
| `replaced-database-authority-blocks-reads`: no uncached account could pay, while `/readyz` answered 200. | The pool parsed the URL once, and so kept the old roots. A failed read was not logged, and ended no term. |
| `paused-daemon-holds-all-connections`: the standby began 72 terms in 20 s, and served in none. | It opened its sessions only after the takeover. |
| `idle-database-session-ends-term`: each send after 5 idle seconds got 503. | Nothing pinged or reopened the sessions that commit. |
| `unreachable-first-database-delays-takeover`: a takeover took 5.8 s. | Each session waited 1 s for the first server, in turn. |
| A hung committing connection held all changes for 35 s. This was documented. | One timeout applied to every statement. |

From reading: 1 s covered a whole handshake, which excluded a distant server, and probably caused the takeover of 7.4 s [under load](../failover-check.md). The sessions of one term could reach two servers that both accept writes.
PgBouncer's wrong password was no refusal, and `?user=app@tenant` counted as a password.

**Fix.** One mechanism replaces the three fixed sessions and the driver's pool.

- A standby tries all addresses at once, prefers the latest timeline, and keeps the term's sessions open on that server. One that lacks them waits half a lease longer, so that the other daemon goes first.
- Each pool pings its idle sessions and replaces broken ones, with the files read again. A statement is repeated after a broken connection; the fences make that safe. A pool that has no session and gets none ends the term.
- A timeout counts from the last byte. A commit or a first read may stall for a lease.
- A takeover ends the other daemons' read sessions. It ends no others, since that would show a commit without its replica.
- Only a process that has never read its host exits for a refusal. It then also waits during the restore of a dump, until each table has its primary key.
- `LodestoneHostReadsFailing` reports reads that fail for another reason.

Behind PgBouncer 1.18 with its default pool of 20, a wrong password now exits with code 2, 40 concurrent reads succeeded, and a standby paid 2.9 s after a pause (one run).

**Rejected.** `pgxpool` makes a caller wait for the connection that it has started, so a full PgBouncer blocked reads although other sessions were free.

**Cost.** A standby holds 4 connections instead of 1, and each idle one gets a ping about once a second. With a silent server in the URL, a daemon's first connection waits 1 s.

**Left.** Aurora is said to refuse `pg_current_wal_lsn()`, so the move would fail there. `pg_control_checkpoint()` is no substitute: it shows a promotion only after the next checkpoint. Nothing was tested on Aurora.
An old primary that accepts writes is still chosen if the promoted server does not answer within a second.

**Tests.** The cases, `endpoint_test.go` and `pool_test.go` in `internal/pgstore`, and `TestAcceptedProcessOutwaitsARefusalAndARestore`.
Two cases of failed reads had cut a connection, which no longer fails a read. They now make the server answer with an error.
