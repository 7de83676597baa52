# Wallet store and commands

## Idempotency keys

A repeated `send` must return the same payment, so the key has to be durable exactly when the coins are marked sent.

| Option | Verdict |
|---|---|
| A separate key file or table | Not built: two syncs leave a window with a key and no payment, or the reverse. |
| The key inside each entry | Not built: 100,000 copies for a large payment, and the state machine would have to know about keys. |
| An operation record that the store writes in the same commit as the first entry with its reference | Chosen. A request that stores no entry uses up no key. The crash test fails every file operation in turn and finds keys and sends together or not at all. |

The commands reuse it. `send` derives a key from its command line and releases it once the payment is written, so a run
killed between the two delivers the same payment next time. The output path is part of the key, so that a later payment
of the same size to another file is a new one. `mint` does the same with its count. One window remains by nature: a
command killed after it released the key has already printed its result, and a second run is a second payment.

## Encryption

Encrypting only the seed and the pending tokens would let `balance` run without the passphrase, but needs two log
formats and leaves the history readable. Instead the whole log is always sealed under a key derived from the seed, and
the passphrase protects only the seed. There is one code path, a passphrase change rewrites one small file, and that
file is itself a seed-only backup, which is the way out of a corrupt log.

## Times at 100,000 coins

Single runs on a shared 32-core machine whose load average varied from 10 to 200, so trust only the large ratios.
docs/wallet.md has the current figures.

| Change | Before | After |
|---|---|---|
| Stream entries into the state machine instead of collecting them, and keep the history across a compaction | `balance` 0.14 s and 43 MB; `rotate` peak 467 MB | 0.10 s and 25 MB; 272 MB |
| Probe a server with a small first batch and fewer retransmissions (the worst gap) | one server down: `repair` 16.2 s, `check` 4.6 s | 2.8 s, 1.3 s |
| Derive secrets on every core; measured together with the previous row, which does not affect a reachable fleet much | `repair` of fractured coins 2.4 to 3.0 s, `check` 1.7 s | 1.5 s, 0.6 to 1.1 s |
| Wait 250 ms instead of 1 s for slow servers at exit | `cancel` of one coin, one server down, 0.9 s | 0.4 s |

Wrong guesses:

- Compaction took 1.3 s of a 7.4 s `receive` in the profile, but streaming it gave no measurable gain in wall time.
  Parallel derivation gave little either. Most of the wallet's remaining time was building, sealing and reading 25
  requests per batch under the state machine's lock.
- In one of three runs, 928 of 100,000 freshly minted coins did not pass on all 25 servers. The short wait at exit
  looked like the cause, so it now grows by 20 µs per coin of the last transfer. One of the next three runs still had
  160 such coins, so that was not the whole cause.

## From a log to an embedded database

The sections above describe the log of 5d13407. It held the history in memory: 2.4 s and 581 MB to open 701,000
operations, and a backup that passed 64 MiB. It could not tell a truncation from a torn append, and each wallet had a
log, a socket and four goroutines of its own. All figures below are from a shared 32-core machine at a load average of
130 to 450, so trust only the large ratios.

| Option | Verdict |
|---|---|
| Keep the log for entries, and add a database for the history | Not built: a key must be atomic with its entries, so the database would be a second copy to catch up after a crash, and the log would still need a witness of its length. |
| Pebble | Not built. One sync and cheap random writes, but a truncated write-ahead log passes for a torn one, as ours did, and each open wallet costs several files and goroutines. |
| SQLite in pure Go | Not built: the same ambiguity in its write-ahead log, and three descriptors. |
| bbolt | Chosen. One file, no goroutine, and the meta page counts pages that were synced before it, so a short file is proof of lost data. It costs two syncs a commit, and has no page checksums: rows are sealed with their key, the header counts the ledger's rows, and a panic on a damaged page becomes `ErrCorrupt`. |

The cost of the second sync, from `BenchmarkKeyedPayment` with 500 payments, in ms per payment, in alternating runs:

| Build | One at a time | 32 at a time |
|---|---|---|
| 5d13407 | 12.6, 20.9, 5.8 | 2.7, 4.5, 0.52 |
| bbolt, with a `Sync` before and after each keyed transfer | 24.9, 10.8, 7.7 | 23.8, 0.98, 1.05 |
| bbolt, without those two waits for other calls' commits | 25.6, 7.1, 6.5 | 1.43, 0.75, 0.84 |

The noise exceeds those differences. Later, at a load average of 95 and with 1,000 payments, 5d13407 took 3.7, 4.3 and
4.2 ms one at a time, and this store 6.4, 6.5 and 6.0. With 32 at a time they took 0.53, 0.52 and 0.49 ms, and 0.57, 0.66
and 0.62. The protocol changed between the two builds as well, so not all of that need be the store's.

A single wallet is a host of one, so the logic exists once. Each wallet has its own queue. A commit takes every wallet
that someone waits for, and at most 128 that only have hints, since each adds a page.

Other choices:

- **Backups read in short transactions.** One long read transaction would keep bbolt from reusing pages and from growing
  its mapping while an HTTP client reads slowly. Only the ledger and the open operations need one instant.
- **The index is hashed,** so that a passphrase still hides order numbers and coin IDs. An import therefore sorts 2 million
  index rows at a time; restoring 10 million operations took 127 s and at most 323 MB.
- **One index row for each payment, not each coin,** answers `already_received`. With it the ledger's set of retired
  versions shrank from every coin ever held to the last 64. A payment that only overlaps an earlier one goes to the
  servers, where the memo keeps it from being saved twice.
- **IDs are the time of the commit.** Random IDs would need a second order for cursors, and a counter with a random jump
  at each restore would miss a rollback, which nothing announces. Assigning them at the start of a call would let a forward
  reader pass an operation that commits late.
- **Balance changes come from the generation that each entry replaces,** not from the kinds of operations. A payment to
  oneself, and a coin that returns after a copy spent it, fit no rule by kind.

Wrong guesses and failures:

- Reading a ledger into a slice took `balance` at 100,000 coins from 26 to 73 MB. Keeping the rows encoded made it 34 MB.
- The memory file system cannot back a mapped file, so the test that crashed at every write is gone. In its place, tests
  write random subsets of a commit's pages, interrupt each step of a creation and a migration, and damage each page.
- The first host benchmark waited for a repair in every wallet's history and never ended: 10 of 100,000 wallets
  were healed without one, presumably after a lost reply.

## A host that is short of CPU time

With 100,000 wallets, all fractured on one restored server, a host healed in 9 and 16 s on 32 threads. On two it
collapsed. Every expired timer got a goroutine, and those competed with the four that read the sockets: wallets
retransmitted requests whose replies were waiting, moved their subscriptions, and fell back to TCP.

| Timers, on two threads | Result |
|---|---|
| A goroutine each | 168,350 of 200,000 coins still fractured when the run was ended after 140 s. An earlier build made a million TCP writes and reached 3.0 GB. |
| A queue that waits while datagrams are backlogged, for 2 s at most | Healed in 30 and 35 s, with 11 and 453 TCP writes, in 1.9 and 1.8 GB. |

Before that change, two runs on eight threads ended in a slow tail: the last 3,000 wallets healed at about 20 a second.
In one, the peers held twice the expected subscriptions, so the likely cause is grants spent on abandoned ones.
