# Retransmitted fixes at a slow target

## Problem

A test of the first collapse of [overload-control.md](overload-control.md) showed that credits alone did not prevent it. The first windows of 24 relays
reach the target before a delayed ping can return. Each wallet's timeout then expires in that queue, and it sends its fix up to nine times under one credit.

## Options

All figures are from `measureHeal` in `internal/server/overload_test.go`, at fbd1216 with the relay varied: real Clients and Nodes on a virtual clock, 1 ms links, and a
wiped target that serves its input in order at a fixed rate. Each is one deterministic run: the heal time, and the requests that the target got.

| Target's rate, wallets | Work | Relay of e0b5363 | It drops a copy of an unanswered fix | An overdue echo also counts as queueing (chosen) | The same, with a first window of 32 for 128 |
|---|---|---|---|---|---|
| 20,000/s, 8,000 | 0.4 s | 0.96 s, 15,858 | 0.48 s, 8,047 | 0.51 s, 8,047 | 0.53 s, 8,033 |
| 5,000/s, 8,000 | 1.6 s | 17.9 s, 52,492 | 4.2 s, 8,019 | 1.8 s, 8,026 | 1.8 s, 8,008 |
| 2,500/s, 4,000 | 1.6 s | 23.8 s, 38,698 | 8.5 s, 14,182 | 3.6 s, 4,206 | 1.7 s, 4,015 |
| 1,000/s, 4,000 | 4 s | 50.7 s, 35,656 | 15.3 s, 11,523 | 10.9 s, 9,616 | 4.1 s, 4,006 |
| Unlimited, 8,000, 40 ms links | | 1.26 s, 8,000 | 1.26 s, 8,000 | 1.26 s, 8,000 | 1.79 s, 8,000 |

A peer link is reliable, so a copy of a fix whose reply has not passed the relay can only lengthen the queue. A target that needs over a second for
the first windows still loses over half of its goodput. A smaller first window avoids that, and slows every heal on long links.

## Wrong guesses

- Dividing the pacing rate by the square of the load changed heal times by under a fifth, in both directions (on the first harness): most of the first window has left before any load shows.
- The first harness began with a jump of its clock, which left the links a wrong minimum round trip. Its figures, such as those in the message of bc05329, differ from the table's.
