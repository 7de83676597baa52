# From process start to serving

## Problem

On four-core VMs, a server restored from a stale snapshot of 60 million coins loaded in 1.7 to 2.6 s and served 2 to 4 s after that, once 10 s.
The comparison was meant to overlap the load, and had done so in a test without payments.

## Roofline

| Resource | Work | Development machine | Four-core VM |
|---|---|---|---|
| Disk | 2.47 GB | 0.9 to 1.3 s (`dd`) | 1.2 s |
| First touch of memory | 2.67 GB | 0.9 to 2.1 s on 3 cores | In the next row |
| Target's CPU time | Load and comparison | 2.3 to 6 s, by the cost of page faults | 1.7 to 3.2 s and 1.3 to 1.5 s, on about 2.3 free cores |
| Network | 102 MB; 1,570 MB for an empty disk | 0.5 s; 7.9 s at 200 MB/s | |

So perfect overlap gives 1.3 to 2 s on those VMs, before any repair traffic.

## Changes

`BenchmarkStartUp` runs the target with real goroutines, a cold page cache, a 200 MB/s link and 4,000 transfers a second. Target and peers
shared three cores of a machine with a load average over 150, so the load itself took 1.7 to 5 s whatever the code. Runs alternated.

| Change, each on top of the one before | Measure | Before | After |
|---|---|---|---|
| Compare a range only once it is loaded. Catch-up had run ahead, and read the disk under the writer lock. | Load's end to serving, s | 0.21, 0.25, 0.40, 0.42 | 0.10, 0.10, 0.10, 0.12 |
| | Network, MB | 128 to 143 | 104 to 105 |
| One list explains a block that changed between the reports | Network, MB; the same with links of up to 300 ms | 104; 115 to 118 | 102; 104, and 0.3 s slower |
| A peer hashes in place, under the segment's lock only | CPU time of the simulated peers, s | 1.38, 1.40, 1.44, 1.75 | 1.18, 1.22, 1.27, 1.50 |
| The window stays above 32 ranges, not 2 | | | No change here. It is for the 10 s case, in which other traffic filled the links. |
| A range skips peers that lag behind 16 others | 900 ranges with 8 slow peers, virtual s | 3.1 | 0.7 |
| Two load workers for each core | Start to serving, median of five, s | 3.3 | 3.2, within the noise. Kept because the VMs idled a core while they loaded. |
| Page faults of an empty table outside the writer lock | Empty disk, start to serving, s | 8.8, 9.8, 10.7 | 8.6, 8.6, 8.8 |

On the VMs the first three changes did not close the gap: the target then idled, and some peers' VMs had 60 to 130 ms of queueing.
A benchmark whose peers are equally fast could not show that. With the window, the skipping and the workers, nine restores on eight-core VMs
loaded in 1.4 to 2.0 s and served after 2.5 to 3.8 s; no run on such VMs had the earlier code.

Their profiles showed that peers' queries also read random segments under the writer lock, and one run had compared only 27% of the blocks when
its load ended. A loading server now ignores queries. That and the later archive (below) have no figure from the VMs yet. The benchmark shows no gain from
ignoring queries (3.7 to 5.1 s against 4.2 to 4.9 s): since each range has its own key, the simulated peers take 3 s of the target's cores.

## The digest's key, again

All servers shared one GMAC key for each epoch ([catch-up](catch-up.md#the-digests-key)). GMAC is linear, so a range's source could list forged records with the digest of the true
ones, and the other 23 peers would seem to confirm them. This was found by reading; no forgery was built.

| Digest | GB/s on one core | Status |
|---|---|---|
| SHA-256 | 1.7 | Used, and cached, while fewer than 13 peers serve. With a key for each asker, a fleet's restart would hash every table 24 times. |
| BLAKE3, two libraries | 3.2 to 4.2 | Simplest, but doubles the hashing of every peer. |
| **GMAC under a key for each range, which its source never sees** | 5.2 to 8.1 | The target checks the source's SHA-256 only where peers disagree. |

## Failures

- **24 load workers** ended the load 0.6 s earlier and serving no earlier: they took the comparison's cores.
- **One `syncfs` in place of 916 file syncs** (5f2123c) was to save 0.4 s of CPU time. On a shared disk it once waited 173 s for other programs' writes. Reverted.
- **Linking [discarded data](vouching.md#keeping-discarded-data) in the commit loop** took 0.1 s, until deeper reads starved its metadata I/O for the whole
  load, and with it the announcement of the incarnation. The commit loop now only switches the log and leaves a marker; the links follow the load.
- **The extra round of digests** used up the second for which catch-up waits for a slow holder, and `TestRecoveryWaitsForTheLastHolders` reverted a coin. Each new request now restarts that wait.
