# A host is one client

## Problem

Each account of a host polled two servers and repaired its own coins. After one server's restore, a host with 120,000 accounts
failed 40 to 82% of its payments and healed in 49 to 60 s: its socket readers derived proofs, and the kernel dropped votes.
Accounts that poll also cannot be evicted.

## One scheduler

`client/group` has an `Engine`, a `Caller`, a `Subscriber` and the same `repair.Scheduler` as a wallet. The scheduler sees its coins through
`repair.Holdings`, which a wallet implements with its ledger and a host with a bounded set of pending coins. The host's own ledger has
only the handled incarnations. It has no key coin, so every request falls to HPKE, and the scheduler offers no key shares.
With key shares left on, `TestTenantReadsNothingOfOtherAccounts` opens the fix with the shares of the tenant's own coin.

Accounts read the handled incarnations through one atomic pointer, and store none. An account's own ledger therefore
errs towards repetition, so a copy of it, or a closed account's payout, needs nothing from the host.

## What a repair stores

Only the last option was built. The sizes are for 1.2 million coins in 600,000 accounts.

| Option | Writes | Why not |
|---|---|---|
| An entry in each account's ledger | 600,000 rows, each after a load | It is the cost that the design removes. |
| A row for each part, with its passing versions | 1,200 rows, about 10 MB | A loaded ledger and a second rollback must find a coin's row. That needs a map of about 40 MB, or 1 GB after a wipe of 30 million, and a rule for dropping rows. |
| A row for a range of stamps | 1 row | It confirms the refused coins in that range. |
| **A range of stamps, after each refused coin is stored in its account** | 1 row of 2.1 KB, about three times a sweep | Chosen. |

A sweep is open, with its horizon, in the same row as the incarnation that caused it. It ends only when every selected coin has passed
with a current reply, is spent, or is synced in its account as unconfirmed. The range then confirms no refused coin.

A second rollback loses a repair only if its horizon is at or below that repair's stamp. The row keeps, for each finished sweep, its
horizon and the stamp after its last fix. A horizon below that stamp is lowered to the sweep's. That selects every coin that the sweep
repaired, since a coin's indexed stamps never fall. Beyond eight sweeps the oldest are merged, which only selects more.

The price is repetition. A snapshot from the middle of a sweep repeats all of it, and so does a host that restarts in one: seconds after
a restore, and minutes after a wipe. An account sees no rows, so all its coins at risk are `suspect` until the whole sweep ends.

Coins that are unconfirmed in an account, as after a missed ballot, do cost an entry there. One worker loads those accounts.

## Races

Each has a safeguard marker, and a test that fails without it.

| Race | Rule |
|---|---|
| An account saves a coin on an old reply while the sweep selects | The host publishes the recovery, takes each loaded account's lock once, syncs, and then selects. |
| A recovery arrives while a page is being read | The page is dropped, and the listing starts again. |
| A recovery arrives between a fix and its account's entry | The account compares a count of recoveries, and submits the coin again. |
| The host crashes after a refusal | The sweep ends only after the account's sync. |

A coin whose tag differs from the issuers' voids every box of its part. It can do so three times, and then gets parts of its own.

## Damaged accounts

An independent tester, a model, found that a sweep skipped every account that was marked as damaged, and then stored the recovery as handled.
An account with only a damaged history is in service again after a restart, so its coins stayed fractured until an audit, with `suspect` at 0.

| Option | Verdict |
|---|---|
| Store no repair state while an account is damaged | Reasoned only. A wallet without a name stays damaged for good, so every start would repeat all sweeps. |
| Select every readable coin, and make salvaged coins unconfirmed on all servers | Chosen. A sweep writes nothing to an account, and a replacement's check need not reach the target. |

A ledger that is unreadable during a sweep, and readable after a restart, still waits for the audit.

## Measurements

`hosted-tenth` with a 28 s load, on 14 cores of a 32-core AMD EPYC machine whose other cores were overloaded. No payment failed.
The earlier design took 3.3 s on 32 idle cores, with a p99 of 306 ms against a quiet 49.

| Run | Healed, s | Quiet p99, ms | Storm p99, ms | Tickets |
|---|---|---|---|---|
| 1, with profiles | 1.67 | 28 | 74 | 3,564 |
| 2, with a debug log | 1.93 | 22 | 65 | 3,588 |

One run of 26d0dd77 on 32 cores healed in 1.65 s, with a storm p99 of 119 ms against an unusually high quiet p99 of 139.

The four workers set the pace, at 12 µs of CPU time a coin. Listing, scheduling and confirming take under 2 µs.

Four variants ran once each on those cores, with 40,000 accounts and 111,000 fractured coins. The quiet p99 varies as much
as the storm's, so these runs rank only the healing time.

| Variant | Healed, s | Quiet p99, ms | Storm p99, ms |
|---|---|---|---|
| Default | 0.96 | 23 | 34 |
| The window ignores the payment delay | 1.02 | 33 | 28 |
| Workers at a lower priority | 0.97 | 118 | 25 |
| Two workers | 1.69 | 21 | 53 |

## A storm on few cores

`host-storm-fails-payments` runs the host, its load and 25 servers on four cores. It failed no payment, but missed its p99 limit of
three times the quiet p99 plus 50 ms. With 120,000 accounts on 14 cores it passed, at 46 ms against 9.

The servers alone use 1.7 of the four cores without payments, and the quiet load leaves one core idle. A `send` asks no server, yet it took
up to 490 ms in the storm, so the payments waited inside the host. An execution trace showed 150 to 275 runnable goroutines on average for
1.2 s, while the kernel gave the host one core. The derivations took about four times their CPU time. There were four causes.

| Cause | Evidence | Change |
|---|---|---|
| A payer holds its sent coin for 5 s after the claim. A sweep listed both versions, and gave the earlier to its account, which checked it on 25 servers. | `RecheckCoins` woke the goroutines of 41% of all scheduler delay. The cost grows with the payment rate. | A sent coin that is known to be spent is left to the shared check for claims. |
| The window stopped shrinking at one busy worker, which takes all the CPU time that payments leave. | The derivations used 0.49 s of the host's 2.23 s. | While the host has payments, the next part waits as long as the last derivation has waited for a core. |
| Each part with a refused coin caused a check with 25 key exchanges. | 0.08 s in the host, and the same exchanges in the servers. | Small checks are 200 ms apart. |
| The first eight parts started before any signal. | By reading. | A run starts with one part for each worker. |

The pause follows the worker's own wait, and not the payment delay. A lost near server also delays payments, and must not slow the repairs.
One collection took 127 ms, because its threads were descheduled too. It was not changed.

All runs have 40,000 accounts on four cores. Other jobs overloaded the machine, with a load average of 100 to 230, and partly used those cores.
The quiet p99 shows how much. Each row is one run, so the table does not separate the last three changes.

| Variant | Healed, s | Quiet p99, ms | Storm p99, ms | Limit, ms |
|---|---|---|---|---|
| Before | 2.6 | 26 | 364 | 128 |
| Before | 2.9 | 30 | 570 | 140 |
| Only the first change | 2.0 | 28 | 165 | 134 |
| Only the first change | 1.7 | 19 | 219 | 107 |
| All, with twice the pause, and only while payments are delayed | 3.1 | 29 | 112 | 137 |
| All, with twice the pause and four first parts | 6.0 | 79 | 276 | 287 |
| All, with the pause also without payments | 2.0 | 27 | 109 | 131 |
| **All** | 3.9 | 47 | 157 | 191 |
| **All** | 4.8 | 72 | 166 | 266 |
| **All** | 3.0 | 22 | 98 | 116 |
| **All** | 3.0 | 31 | 104 | 143 |

The storm p99 is not within twice the quiet one. The slowest payments now fall into the first 300 ms, in which the restored server starts,
connects and catches up. The servers then use three of the four cores, and the host, which repairs nothing yet, gets 0.2 to 0.4.
In the run with only the first change and a p99 of 219 ms, that period alone had payments of over 200 ms. The case depends on timing, so it stays in `slow.txt`.

With all changes, one run of `hosted-tenth` with a 28 s load on 14 cores healed in 1.82 s, with a storm p99 of 57 ms against a quiet 19.

## The audit's cursor

The audit reads the accounts in the order of their numbers. After each 4,096 coins and their pause it stores the next account and coin ID, in
the row of the sweeps. An account alone would not do, since one account can hold most coins. The write that schedules the next audit clears the cursor.
A crash in the milliseconds between a finding and its account's entry can leave that coin to the next audit.

## What failed

- A hosted `Repair` waited while its target made progress for any account, with a delay of 0. The simulator's hosted seeds ran for ever.
- The barrier over all loaded accounts ran before every sync, and took 0.4 s of CPU time in one storm. Only a sweep's selection needs it.
- A run followed the first relay that called the target unreachable. A host uses all 24, so one such relay would have ended every run.
- The window grew to 96 parts that only waited for the four workers, so halving it changed nothing. It now also shrinks when over five parts wait for each.
- A window that follows the payment delay alone would stay at its minimum whenever something else slows payments, such as the loss
  of a near server. On a round trip of 300 ms that is about 3,000 coins a second. It therefore stops shrinking at one busy worker.
- A part's timeout doubled with every stopped relay, and a failed part waited for the end of its run. In `verify/settle`, a target
  then stalled for 7 to 11 s after an outage. The timeout now doubles once, and a failed part is repeated after its own backoff.
- Dropping the `repair` events broke tenants that listen for them. A wallet with subscribers still gets them.

## Left open

- Parts are sorted by coin ID within pages of 32,768 coins, not overall. Few of them can be installed while the target still loads.
