# Server and simulator figures of wire version 2

These were measured before the repair pipeline, the faulty server of the simulator and the present catch-up, and were not repeated.

## Coin store

60 million coins on a shared AMD EPYC virtual machine with ext4, while other work kept most of its cores busy.
A range covers two or three runs.

    GOMAXPROCS=4 go test ./internal/store -run '^$' -bench NAME -benchtime TIME -coins 60000000

| `NAME`, `TIME` | Measure | Result |
|---|---|---|
| `Open$`, `1x` | Load from the page cache, with an empty log or one of 1.5 times its limit | 0.8 to 1.6 s, depending on the speed of page faults |
| | Peak resident memory | 2.70 GB; 3.13 GB with that log |
| `Table`, `0.5s` | Read of a random coin (one run) | 0.32 µs |
| | Vote and confirmation of a random coin, with its share of the log write (one run) | 1.4 µs |
| `Fix`, `0.5s` | Prefetch, read and write of a random coin's AN (one run) | 0.19 µs |
| `Commit`, `15x` | Arrival to sync at 40,000 ownership changes/s (format version 1) | p50 0.3 to 1.2 ms, p99 3.8 to 8.0 ms |
| | The same during a checkpoint | p50 0.6 to 1.2 ms, p99 6.4 to 14.5 ms |

A full table takes 2.47 GB of disk. By calculation its log adds 0.54 GB at twice its limit, and grows
beyond that only while checkpoints fail or are slower than the writes. A start from a cold page cache is bound by reading
those files: 2.5 to 3.0 s at 1 GB/s. [coin-store.md](coin-store.md#start-up-with-24-byte-tags) has measurements.

## Anti-entropy

With 60 million coins and 4,000 changes
a second, passes and heartbeats cost a server 1.5% of a core and 141 kB/s (`go test ./internal/server -bench AntiEntropy -catch-up-coins 60000000`,
one run on a shared AMD EPYC VM, without network or delay).

## Fleet totals

Nothing is counted unless someone asks. If two or more servers have fractured or fenced coins, each scans its table for
their IDs, and reuses the result so that scans take at most 5% of a core and produce 1 MB a second. During a large repair the
totals are thus estimates, from current counts and lists up to 5 s old.

| Fractured, of 60 million | Scan | List | Comparing six lists |
|---|---|---|---|
| 600 | 15 ms | 5 KB | 1 ms |
| 2.4 million | 130 ms | 4.8 MB | 290 ms |
| All | 100 ms | 13 KB | 1 ms |

These are from one run of `go test ./internal/monitor -run NONE -bench CoinLists -coins 60000000 -benchtime 10x` on a shared 32-core AMD EPYC machine.

## Largest simulator search

`lodestone-sim search` ran the first 1,000,004 seeds with no failure: 873,821 with 5 servers, 116,182 with 9 and 10,001 with 25.
They simulated 2,048 hours, in under 2 minutes on 53 four-core machines that each took one range (`--first`, `--count`).

| Path | Schedules that reached it |
|---|---|
| A transfer was saved | 783,126 |
| A copy of the wallet saved one | 119,687 |
| A round advanced | 248,958 |
| An abstention was cast | 171,028 |
| A disk was restored or wiped | 546,882 |
| A disk that had served was discarded | 46,470 |
| A server learned a record that it had missed | 328,458 |
| A recovery had a horizon above 0 | 439,174 |
| A fix was applied | 704,734 |
| A fix was refused | 255,681 |
| A server crashed inside a disk operation | 169,641 |
