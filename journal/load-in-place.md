# The CPU time of a start-up

## Problem

A restored server's cores limit the [full storm](earlier-time-breakdown.md). Its profiles on four-core VMs showed 3.1 to 4.6 core-seconds to load and compare 60 million coins.

| Step, in run 1 | Core-seconds |
|---|---|
| CRC-32C of the segment files | 0.68 |
| Copying tags and ANs from the read buffer into the table | 0.44 |
| System calls, mostly direct reads into buffers of 4 KiB pages | 0.41 |
| Page faults of the table | 0.25 |
| Counting the coins | 0.2 |
| Comparison: GMAC 0.38, a patched copy of each block 0.23, adoption 0.27, the rest 0.5 | 1.4 |

## Roofline

A C program read 1.26 GB with four threads on two cores of the development machine. The guest returns free memory to its host after about 2 s, and the next touch of such a page faults in the host.

| Method | Memory just freed: s, core-seconds | After 5 s: s, core-seconds |
|---|---|---|
| Direct reads into one reused buffer of huge pages | 0.25, 0.02 | The same |
| Only touching huge pages | 0.05, 0.06 | 2.27, 3.57 |
| Direct reads into a buffer of 4 KiB pages, then a copy; the earlier code | 0.77, 0.37 | Not isolated |
| The same with a buffer of huge pages | 0.39, 0.19 | 1.99, 3.27 |
| **Direct reads into the table** | 0.31, 0.15 | 2.43, 2.92 |
| A private mapping of the file | 0.27, 0.10 | 1.32, 2.59 |

So the host's page faults cost 0.05 to 2.8 core-seconds a GB, whatever the method. Apart from them, 60 million coins need about 0.3 core-seconds to read, 0.15 for the checksums and 0.2 to 0.4 for GMAC.
A mapping was [rejected before](coin-store.md#start-up-with-24-byte-tags): it keeps replaced files on the disk, and each first write copies a page.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| A full segment's file is read into huge pages, and stays there as its tags and ANs. Both are byte arrays, so the format did not change. | Memory for a coin, bytes | 44.9 | 45.9 |
| Each 63 KiB are touched in order before their CRC, whose three short runs the prefetcher does not follow | CRC of 1 GiB outside the cache, ms; 47 inside it | 123, 126 | 88, 90 |
| Each block keeps its sum, count and checksum of generations. Anti-entropy had checksummed every changed block in each pass, under the writer lock. | A peer's time for that in 12 s on a VM, s | 0.19 | None; by construction |
| All three: a load of 60 million coins from a cold page cache, on two cores | User time, s, in eight runs each | 0.56 to 0.83 | 0.36 to 0.45 |
| | Fastest load, s | 1.30 | 1.09 |

The kernel time of those runs was 0.5 to 7.0 s before and 0.5 to 2.6 s after, by the host's faults, so it shows nothing.

**A mistake.** The table now has three pointers for each block, and the compiler's nil check of two of them read the first byte of each array. A wipe's installs then spent 12.1 s on prefetches, against 10.3 s with explicit checks.

## Not built

| Option | Why not |
|---|---|
| A sketch of two bits a coin, with a checksum for multiples of four | It saves 13 of the catch-up's 105 MB, about 0.2 core-seconds in the VMs' tunnel, and needs one more mode of comparison. The 64 MB of tags cannot shrink. |
| Compressing the sketch | The benchmark's generations are nearly all 1, so it would gain there and not for coins that circulate. |
| Hashing the patched block without a copy | Readers would see the unverified records. The copy is also the prefetch for the hash. |
| Cached hashes of small groups of coins | They would spare the peers. At 4% of differences the target would rehash 28% of groups of eight with SHA-256, which costs more than GMAC of all. |
| Direct writes of checkpoints | A restart with its witness would then always read the disk. |

## A wiped server

`BenchmarkWipe` makes a wiped server's writes for 60 million coins: adoptions at 4 million a second, and then scattered installs at 1.2 million. One run each, on two cores of a busy machine.

    go test ./internal/store -run '^$' -bench Wipe -benchtime 1x -coins 60000000

A checkpoint lost its pause and its rate limit at a log of 512 MiB. Installs change every segment, so the server rewrote its whole table at full speed for each 256 MiB of them.
It now waits until the log also has half the table's size. The log's share of the free space still bounds it, so a disk of 4 GB behaves as before.

| Installs | Before | After |
|---|---|---|
| Written, GB | 9.6 | 5.1 |
| CPU time, s; 1.8 of the gain is the nil checks | 44.5 | 31.1 |
| Slowest 1% of commits, ms | 15.2 | 7.6 |
| Peak of the data directory, GB | 3.3 | 3.8 |

The catch-up from an empty disk takes 6 core-seconds and the page faults. It receives 1.57 GB, of which 1.44 are tags, so a link below 250 MB/s sets its time.
