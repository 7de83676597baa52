# Coin store

## Problem

A server holds 60 million coins in 4 GB of memory and 4 GB of disk, and must serve within 5 s of its start. Recovery
compares every coin, a storm reads every coin, and 40,000 ownership changes a second (two writes each) must be durable.
The store must also know whether its disk lost anything.

All figures are from a shared 32-core AMD EPYC virtual machine with ext4, with other builds and tests running. Trust
the ratios. Current figures at 60 million coins are in docs/storage.md.

## Flat table or Pebble

6 million records of 36 bytes, 4 cores, three alternating runs on the same two directories. Pebble 2.1.7 had a 512 MiB
cache and 64 MiB memtables, and was not tuned further. Commit a369c8c has the program, `experiments/pebble`.

| | Flat table | Pebble |
|---|---|---|
| Random read, first 500,000 | 0.20, 0.29, 0.30 µs | 8.6, 11.0, 12.7 µs |
| Random read, next 500,000 | 0.19, 0.27, 0.30 µs | 6.2, 5.6, 11.5 µs |
| Random write, synced in batches of 200 | 1.8, 2.3, 3.2 µs | 3.6, 5.1, 8.5 µs |
| Open | 229, 388, 467 ms | 10, 77, 19 ms |
| Peak resident memory | 241, 275, 271 MiB | 380, 437, 405 MiB |
| Disk after the run | 227, 247, 267 MiB | 476, 474, 496 MiB |

Chosen: the flat table. Every request reads a coin, and at 6 µs one pass of point reads over 60 million coins is six
minutes. Pebble's disk use, scaled tenfold, is over the limit. Pebble wins only at open, because it loads nothing.
The cost of the choice is our own crash recovery, and a table that must fit in memory.

## Allocating the log

A 4,000-byte write and `fdatasync`, three runs of 1.5 s (`experiments/logsync` in the same commit).

| Allocation | 1 writer, p50 | 1 writer, p99 | 25 writers, syncs/s in all |
|---|---|---|---|
| Append | 0.41 to 0.50 ms | 1.2 to 1.3 ms | 10,000 to 11,600 |
| `fallocate` | 0.40 to 0.45 ms | 1.2 to 1.4 ms | 10,900 to 13,200 |
| Whole file zero-filled first (untimed) | 0.16 to 0.17 ms | 0.4 to 0.8 ms | 16,400 to 19,500 |
| 256 KiB of zeros written when needed | 0.16 to 0.18 ms | 1.2 to 1.4 ms | 17,300 to 19,800 |

`fallocate` gains little: the first write to an extent still changes metadata. Chosen: zeros when needed, at most a
quarter of the log's size. It has the median of a zero-filled file without large files for small stores, and its p99
is no worse than an append's. In the real log (`BenchmarkAppend`, alternating, busy machine) the mean was 0.59, 0.24,
0.23 and 0.25 ms with it, and 0.63, 0.52, 0.61 and 0.56 ms without.

## Time to open

| 60 million coins, mean of three | Empty log | 576 MiB log | Replay alone |
|---|---|---|---|
| Entries grouped by segment, then applied in parallel (kept) | 1.33 s | 2.29 s | 0.95 s |
| Each worker scans all entries, and reads 64 coins ahead (commit 220206d) | 1.23 s | 2.09 s | 0.86 s |

The guess was that overlapping the cache misses would remove most of the replay time. The difference is within the
noise, and the second design used no less CPU, so the simpler one stayed. Lowering the log limit from 384 to 256 MiB
shortens replay by a third instead, for half as many checkpoints again.

The profile blamed `memmove` for the load. It is page faults: four C threads that only touch 2.2 GB of huge pages
take 0.05 s if the virtual machine used that memory a moment ago, and 1.1 to 2.1 s otherwise. With 4 KiB pages the
first case takes 0.38 s. So the table is mapped with huge pages, outside the Go heap, where it also gives the garbage
collector no reason to let the heap grow by another 2 GB. The target of 1.5 s with the longest log is missed by 0.1 to
0.2 s, and by more when the faults are slow.

Moving the flag bitmaps into the huge pages gained nothing: a random `GetSummary` took 0.23 to 0.27 µs, against 0.18 to
0.25 µs before. In ID order it takes 5 to 7 ns, so a scan should go in order.

### Overlapping the log with the segments

A VM's profile showed 0.5 s of serial log reading after the segments, and 1.7 s of CPU in the replay's cache misses. Seconds
to open 60 million coins from the page cache, three alternating runs of three starts (`BenchmarkOpen`):

| | Empty log | 384 MiB log |
|---|---|---|
| 31ffa28 | 1.22, 0.63, 1.00 | 1.54, 2.09, 1.44 |
| Log read during the load; 4 KiB of entries prefetched at a time | 0.83, 1.24, 0.77 | 1.53, 1.32, 1.23 |
| The same, and an arena for each loader (kept) | 0.56, 0.47, 0.75 | 1.34, 1.37, 1.13 |

With one arena, all loaders took blocks from the same huge page and faulted on it together. Entries that wait for the
segments raised the peak memory by at most 0.24 GB.

### A cold page cache

On the VMs the segments were mostly not cached, and the first touch of a page is slow. The page cache doubles the pages that a start
touches. Nine alternating runs here, each 8 s after dropping the files from the cache:

| Read | Median, s | Range, s |
|---|---|---|
| Buffered | 1.81 | 1.04 to 3.26 |
| Buffered, then `POSIX_FADV_DONTNEED` (d1c72eb, reverted) | 1.96 | 1.02 to 2.44 |
| `O_DIRECT` | 2.09 | 1.13 to 2.96 |

The expected gain did not show on this machine, whose other work frees memory all the time. On a VM it lost: five starts
with the advice loaded in 2.4 to 3.4 s, and three without it in 1.9, 2.0 and 4.0 s, because the advice itself empties the cache for the next start. Twelve loaders instead of four took 0.75 to
1.08 s against 0.93 to 1.22 s when memory had just been freed, which is too close to justify more goroutines than cores.
Reading straight into the table was not built: the copy is small next to the page faults, which would remain.

## Start-up with 24-byte tags

The target is 3 s from process start to serving, from a cold page cache, and the memo adds 0.48 GB. All runs below had 4 cores
(`taskset`), 60 million coins and a 256 MiB log, on a machine with a load average of 20 to 470. Wall times vary by a factor of three
between identical runs, so only large differences mean anything.

**Roofline.** `dd` read 2.15 GB in 2.4 to 3.1 s with 1, 4 or 8 readers, with or without `O_DIRECT`: 0.7 to 0.9 GB/s. So 2.65 GB of
segments and the log take over 3 s here, whatever the code does, and everything else has to overlap with that. From the page cache, the
load is 1.4 s of user time on 4 cores, plus 0.7 s of kernel time if the virtual machine has just used the memory and 3 to 10 s if not.

| Change, each on top of the one before | Before | After |
|---|---|---|
| Open returns after the log, and entries are applied to each segment as it loads. Seconds until catch-up can begin, cold | 2.2, 3.2, 5.3, 9.1 | 0.58, 0.60, 0.67, 0.67 |
| Three workers read segments while the log is parsed. Whole load, cold, s | 3.1, 3.9, 4.9, 5.0 | 3.4, 3.5, 4.1, 4.3 |
| Waiting entries in huge pages. Seconds until Open returns, cold | 0.57, 0.66, 0.83, 0.87 | 0.43, 0.45, 0.47, 0.53 |
| `O_DIRECT` for files that are not cached. Kernel time, cold, median and range of nine, s | 7.6 (5.8 to 10.8) | 4.7 (1.8 to 11.6) |
| The same runs, whole load, s | 5.0 (3.8 to 10.1) | 4.3 (3.6 to 6.4) |
| One byte for a generation below 255. Bytes of segments | 2.648 GB | 2.468 GB |

Reading ahead is within the noise, and was [later removed](start-up-round-trips.md#the-log-comes-first). `O_DIRECT` had
shown no gain above, when only wall time was compared. Its kernel time matters now that catch-up shares the cores. Its cost is that a
second start before any checkpoint may be cold again.

First against last, three alternating runs of the whole load: cold, 3.8, 4.3 and 10.1 s against 4.3, 4.7 and 4.8 s; from the page cache
right after another start, 0.84, 0.95 and 1.04 s against 0.67, 0.68 and 3.5 s; and 2 s after another start, 0.91, 0.98 and 1.56 s against
1.46, 1.52 and 2.16 s. The last series looked like a regression. The kernel here returns free memory to the host after 2 s, and after 8 s
both versions were slow (2.0, 3.5, 13.5 s against 1.7, 2.6, 9.8 s). So the load itself is not measurably faster. The gain is the overlap.

**The overlap** was measured on 25 local servers with 20 million coins, one of which restarted without its witness on 4 threads. No coin
differed, and its log was empty. Four alternating runs, in seconds:

| | Load, then catch up | Both at once |
|---|---|---|
| From the end of the load to serving, cold | 0.57, 0.60, 0.68, 0.73 | 0.05, 0.07, 0.07, 0.09 |
| The same from the page cache | 0.60, 0.61, 0.66, 0.72 | 0.09, 0.11, 0.14, 0.22 |
| From the start to serving, cold | 1.93, 2.67, 2.79, 2.96 | 1.62, 1.89, 2.28, 3.34 |
| The same from the page cache | 0.91, 1.49, 1.83, 4.38 | 0.73, 1.26, 1.38, 1.74 |

The target itself was not shown: at 60 million coins it needs a disk of about 1 GB/s, and 25 such servers did not fit this machine's share.

The price is that damage can be found after the server has announced an incarnation with its stamp. The store then fails every commit
and moves its position, so that no reply derived from the empty segment leaves, and the daemon starts a second node. Repairing the running
node instead would have added a path to the protocol that the simulator, which starts no goroutine, never takes. A segment loads on demand,
and not only in order, because one query for the last coin would otherwise hold the server's lock for the whole load.

Not built:

- Mapping the segment files. A cold start reads the same bytes. A private mapping keeps each replaced file on the disk, which doubles the disk
  use after one checkpoint, and it moves the copying into the storm as faults on 4 KiB pages.
- Loading the ANs after the records. Serving could begin 1 s earlier, but payments and fixes would wait for the same bytes.
- Syncing segments after serving begins; see the last section.

## Locks

With the server's one mutex, no read could run beside a write. Each segment now has a mutex. A sequence lock would make reads
free of stores, but in Go it needs an atomic store for each of a coin's seven words to pass the race detector, and the votes are in a map.
Prefetches take no lock. Nanoseconds for the read and write of one fix in the CPU cache (`BenchmarkFix`, 4,096 coins, best of 30, three alternating runs):

| No locks (5d13407) | Locks | And the state filled in place, and ANs compared with `==` in the encoder |
|---|---|---|
| 69, 93, 72 | 111, 115, 104 | 97, 104, 113 |

The three lock pairs are 45% of the profile, and 0.5% of the 7 µs that a fix may cost. The last change is within the noise. A scan with
`GetSummary` went from 10 to 22 ns a coin, so scans should lock a block at a time. A commit was left alone: its cost per coin is one copy and
two checksums of 21 bytes.

## Version 1 without a conversion

Converting at the first start would rewrite 2.2 GB before serving, need its own crash states, and change the marks, which voids the
witness: all 25 upgraded servers would then recover at once. Instead each segment and batch carries its version, and marks cover the bytes as they were written.
The manifest is rewritten first, because the older program would take a new batch for damage and drop it.

## Another user's witness

A server ran as one user, then as another, and was then started by the first on its old data. Each user has its own runtime
directory, so the first witness still matched. The first fix (571731a) let users list each other's runtime roots; the released program
refuses such a root, so it no longer started for that user. Now each start replaces a symbolic link beside the root, and the witness covers the times of the
other users' links. This misses runs with `--runtime-dir` or on another machine. Asking a quorum for its incarnations before
serving would catch those too, but a restarted server could then not serve without a quorum; that was not built.

## Lookups

A lookup went through the segment, the block's header and then four arrays. Now the flags lie with the arrays, and the
segment points to them directly. Nanoseconds at 60 million coins, two alternating runs (`BenchmarkTable`):

| | Before | After |
|---|---|---|
| `Get` that depends on the previous one | 451, 511 | 365, 435 |
| `Prefetch` and `Get` of 16 coins | 3,226, 2,406 | 1,972, 2,004 |
| `GetSummary` | 258, 139 | 112, 111 |
| Independent `Get` | 343, 349 | 320, 351 |
| Vote and confirmation | 1,037, 1,220 | 1,185, 963 |

## Checkpoints

Two complete copies of the table do not fit in 4 GB, so a checkpoint replaces one segment at a time, and the disk
usually holds segments of two checkpoints. Copying a whole segment under the table's lock would stall requests, so it
is copied block by block, and is not from one instant. Both are correct because log entries set absolute values.
An entry that promotes a vote to the record would take 5 bytes instead of 41, but cannot be replayed twice; it was not built.

Checkpoints are not free: in three runs the commit p99 went from 3.8, 4.2 and 8.0 ms to 6.4, 14.5 and 8.7 ms while
they ran without a pause. Other rate limits than 64 MiB/s were not measured.

## Telling a torn write from damage

"An invalid last batch is a torn write" silently drops a confirmed batch after one flipped bit. So a batch counts as
torn only if no valid batch follows it, and it is short or has a sector of zeros. Its length has its own checksum. A test
flips every bit of a log. Three cases remain that look like a torn write: a log cut short afterwards, zeroed final sectors,
and a flipped bit in a last batch that has a sector of zeros anyway. On a server the witness catches all three.

## Positions are not enough

After a restore, a new history reuses the positions of the abandoned one, and a segment or witness of one would pass for
the other. So each position carries a running checksum of the log. The witness must match exactly: a disk that is ahead
of it means that the witness itself was restored. Dropping damaged data also changes the checksum, so that files from
before and after the repair cannot be combined.

Starting empty after any damage is simpler, but one flipped bit would fracture 60 million coins. Dropping one segment
fractures 65,536.

## Syncing what a start loads

In a run on real machines, a server was restored from a `cp -r`, served for 100 s, and lost power. It came back with a damaged manifest and dropped all
6 million ANs. The store synced everything that it wrote, and its log at each start, but `cp` had synced nothing. Every earlier test restored
from files that were already durable. A start now syncs the manifest, the segments and the directory (587bf26); `TestUnsyncedCopySurvivesPowerLossOnceOpened`
fails without that. Syncing in the background would cost no start time, but would confirm changes on top of a table that a crash can still take.
