# The catch-up's window

## Problem

The catch-up had its own window of ranges, a floor for lossy links, an estimate of differing coins, and a backoff that grew eightfold for blocked peers.
A range always had 16 blocks, 1.8 MB on an empty disk, so [epochs shorter than its transfer](bugs/peer-reboots-stop-catch-up.md) stopped the catch-up.
The first window was 32 ranges whatever the round trip, and any range over 500 ms shrank it. Across continents most ranges took that long.

## Design

One `flow.Window` counts the estimated bytes of the ranges that lack a quorum of replies. A range is a sixteenth of it, from 1 to 16 blocks.
A small window thus still uses several connections, which replaces the floor. All ranges of a segment share one mutex, so an interrupted range can be split.

| Event | Window |
|---|---|
| Start | 50 MB/s times the longest measured round trip, from 3 to 32 MB |
| A quorum within the round trip and 1 s, or any quorum below 3.8 MB | Grows |
| A later quorum; a new epoch that interrupts more slow bytes than have finished | Halves |
| A timeout | Halves, and doubles again with each round trip |
| A new epoch after over 1 s in which nothing finished | One block, and doubles |

## Figures

Simulated seconds and megabytes offered to the link, from the tests of `slow_link_test.go`. The disk is empty, except in the uplink's row.

| Link | Before | After |
|---|---|---|
| 125 kB/s, 1.8 MB | 30 s, 5.3 MB | 14 s, 1.8 MB |
| 500 kB/s, 22 MB | 44 s, 22 MB | 41 s, 21 MB |
| Uplink of 40 kB/s, 1 MB of sketches | 31 s, 2.5 MB | 36 s, 2.0 MB |
| 100 kB/s a connection, 59 MB | 120 s, 58 MB | 73 s, 56 MB |
| 400 kB/s a connection, epochs of 10 s | 39 s, 93 MB | 15 s, 61 MB |
| 4 MB/s, epochs of 3 s | 18 s, 70 MB | 14 s, 55 MB |

## Late lists

With the window alone, `short-epochs-stop-catch-up` passed twice in about 50 s of its 60, and later failed twice. A count of the received bytes showed why:
incarnation sets filled the first 1.5 s of each epoch of 4 s, one block then finished, and most lists arrived after their epoch and were dropped.

Such a list is now kept, up to a million records. The next attempt builds its sketch from it, so the source sends only what differs, and no record crosses the link twice.
A late list proves nothing: the block still needs a recovery quorum's digests of the current epoch, under a key that is drawn after the list arrived.
A false one costs a full list. `TestFalseListOfAnEarlierEpochChangesNoRecord` shows that. The case then passed twice, in 34 and 43 s with its set-up. The figures above precede this change.

## What failed

- **A timeout of at most 8 s for each range** took 69 s and 3.1 MB on the slow uplink: each reply reset the backoff and let another old range be repeated.
  A reply to a request of about the same age now restarts the timeout.
- **Halving at every new epoch** would leave six servers that recover together with one block each. Found by reading; only slow ranges now count.
