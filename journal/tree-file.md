# A database that detects its own damage

## Problem

bbolt checks no page. One flipped bit made a keyed `send` pay twice (index row), undid an acknowledged one (meta page),
overwrote live pages (free list) or overflowed the stack (branch). Sealing the rows could not help: a missing or older row is
not a forged one.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Scan the file at each open, against a digest of all rows | Every command would read 2.9 GB at 10 million operations, and a daemon would miss later damage. |
| Validate each path before bbolt reads it | Finds flips, but not a stale page. A hot leaf alternates between a few page numbers, so its older copy looks right. |
| Page checksums in a second file | They are known only after bbolt's commit, so they need a third sync, or raise false alarms after a power loss. |
| Pebble or SQLite | A truncated log passes for a torn one (wallet-store.md). |
| A copy-on-write B+tree whose links hold their children's checksums | Chosen. Reading a damaged old file safely needed a page decoder anyway, so the node layout is bbolt's and one decoder reads both. |

Within it:

- **Both meta pages in one write.** With alternating ones, a damaged newest page means an older commit. The price is that
  a power loss which destroys both sectors gives a refusal.
- **No stored free list.** The first write reads all branches instead. On a cold cache at 10 million operations that took
  1.1 to 1.2 s one at a time, and 0.4 s with 16 readers.
- **A leaf holds one wallet.** Otherwise a page checksum takes the neighbours down too. It costs 4 KiB a wallet.

## Cost

Three cores of a busy shared machine. The rows of payments alternate between the builds; the others do not.

| | bbolt | Tree file |
|---|---|---|
| 10 million operations: file, GB | 2.9 | 2.7 |
| `balance`, ms | 12, 12, 12 | 11, 13, 10 |
| `send 1`, warm cache, ms | 16, 18, 18 | 124, 96, 100 |
| `send 1`, cold cache, ms | 20, 22, 17 | 424, 435, 412 |
| `backup`, s | 18.5 | 19.3 |
| Migration, once | | 116 s, 193 MB |
| 100,000 operations: a keyed receive's two commits, ms | 1.71, 1.82, 1.89 | 1.65, 1.89, 1.98 |
| `BenchmarkKeyedPayment`, one at a time, ms | 6.8, 9.1, 7.5 | 8.9, 7.8, 8.1 |
| The same, 32 at a time | 0.92, 1.12, 1.13 | 1.39, 1.18, 1.33 |
| Host of 100,000 empty wallets: file, MB | 14 | 405 |
| Its start, s | 1.2, 1.2, 1.0 | 2.3, 2.0, 2.2 |

## Wrong guesses

- One write of both meta pages is also one write to lose, and the previous commit was then intact. Each commit now erases
  the root that it replaced.
- Ten flips a page missed a page number that overflowed the offset in the bbolt reader. `-flip-count 1000` found it.
