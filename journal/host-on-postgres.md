# A host on PostgreSQL

A host in a file had no failover. The loss of its disk lost every token, and the history and idempotency keys since the last backup.
The aim was a standby within 5 s, with the replication and backups that operators already have, at about the file's payment rate.

All figures are from `BenchmarkHostBackends` on 14 cores of a 32-core AMD EPYC VM. The 25 servers, the host, the client and PostgreSQL 15 shared those cores,
and other jobs shared the disk. 256 payers each pay one coin to a random account, through HTTP, for 8 s.

## What goes into the database

| Option | Result |
|---|---|
| A relational schema | Not built. It would be a second store, and encrypted columns give SQL nothing to work on. |
| The tree file's pages as rows | Not built. A payment changes about four pages of 4 KiB, and the file has a log and a cache of its own. |
| **The store's sealed keys and values, in one table** | One store runs on both. A move copies rows without decrypting them. |

The tokens moved into that table too, so that one term fences them and one timeline holds them. Their keys are wallet IDs, so they are hashed.
The key file cannot move, because it encrypts the rows. The daemon's own token files stay files, because they are changed by replacing them.
Deriving them from the key would have made them equal on both machines, and impossible to revoke.

## Reads

A request makes several lookups, and the writer reads rows in the middle of a commit. A round trip for each would cost more than the payment.
The holder of the lease is the only writer, so it can cache, including the fact that a key has no row. One query loads all of a small wallet.

A transaction must see one commit, although it mixes cached rows with later queries.

| Option | Result |
|---|---|
| A `REPEATABLE READ` transaction for each view | Not built. The view would need it before its first cached read, so the cache would save nothing. |
| A lock for each wallet | Not built. A merchant is in every commit, so each of its reads would wait for one. |
| Repeat a view that has met a newer commit | Not built. Views have side effects. |
| **Keep each checkpoint's previous values, and revert them** | No lock and no repeat. The values come from the cache, or from a query in the checkpoint's own round trip. |

**Wrong guess: that read-ahead is always cheap.** Tokens have hashed keys, so each lookup on a host of 200,000 accounts fetched 64 unrelated rows.
Reading ahead only in small partitions and in sequence cut the rows from 50 to 11 for each payment, and the queries' time by 42% (two cores, one run each).

## Commits

The first design (8c5e9409) wrote a commit's rows in one statement. A payment changes 23 rows, at about 8 µs each, on one server process that every caller waits for.
The second appends one row to a log, and moves the newest change of each key in the background. These runs alternated, on 1,000 accounts:

| Design | Payments a second | p99, ms | Server CPU for a payment, ms | WAL for a payment, KB |
|---|---|---|---|---|
| Rows in the commit | 2,016, 2,323, 2,364 | 201, 279, 176 | 0.17 to 0.18 | 5.6 |
| **A log, and checkpoints** | 3,226, 2,725, 2,749 | 140, 162, 174 | 0.10 to 0.11 | 5.9 |
| The file, two runs | 3,206, 3,105 | 151, 161 | | |

The log writes each change twice, and yet costs the server less: a header that a payment rewrites five times is written once, and many short-lived rows never.
It costs a second table to vacuum, and a takeover reads the log, which has at most about 32 MiB besides its last commits.

On a large host most payees are not cached, so a payment needs two queries: the token and the wallet. On 200,001 accounts, again in turn:

| Connections for reads | Payments a second | p99, ms |
|---|---|---|
| 8 | 2,563, 2,644, 2,185 | 191, 175, 247 |
| **32** | 3,010, 3,242, 2,810 | 160, 168, 179 |

That did not close the gap on a million accounts. One run each made 2,332 a second with 8 (p99 517 ms), 2,124 with 32 (313 ms), and 3,753 in a file (159 ms).
Each payment there writes 17 KB of WAL, against 9 KB on 200,001 accounts. That is the likely cause, and it was not traced.

## Fencing

A commit is one statement, which checks the term. A paused client therefore holds no lock, and a takeover waits only for a running statement.

| Option for the lease | Result |
|---|---|
| An advisory lock | Not built. A paused daemon keeps its connection, and so its lock. |
| An expiry time in the database | Not built. A promotion changes the clock. |
| **A renewal count, which the standby watches on its own clock** | It compares no clocks. A restart after a crash waits for one lease too. |

A lease that has expired is never resumed: the daemon closes the host and stands by. That is the same path as for a failed commit, whose outcome is unknown.
A stall of 2.5 s thus costs a reopening, which takes 1.1 to 1.7 s for a million accounts.

**Wrong guess: that not cancelling a commit needs no code.** When a context ends, pgx sends a cancel request by itself, and PostgreSQL then makes the commit visible without its replica.
The committing connections therefore refuse to dial a second time. An operator's `pg_cancel_backend` even makes the commit report success, with only a warning, which counts as a failure.
`statement_timeout` does not apply while a commit awaits replication; a test checks that.

## Lost commits

A commit count alone is not enough, because a database that has lost commits soon passes the old count again. Each term therefore has a random ID and its own row, and a position names both.

A standby's position is up to 50 ms old, so it cannot show that a promoted replica is complete. Only the last holder can. [A later check](failover-check.md) narrowed when it can.
If that one is lost together with the primary, the host begins a gap even after a synchronous failover. Trusting `synchronous_standby_names` was rejected: it does not show which replica was promoted.

The tokens are resumed by a call of their own. Acknowledging the gap can take days, since every older request must be settled first.

## What is left

- A gap changes every account before the host serves: 6.9 s for 100,000. It was not timed for a million.
- PostgreSQL has no commit log beside it, so a gap refuses forgotten keys only until it is acknowledged. The file refuses them for good.
- The driver added 5.5 MB to a stripped program that uses only package `mobile`. Behind a function that only hosts reference, it adds under 0.3 MB.
- No run had the daemon and the database on separate machines.
