# The CPU time of a fix

## Problem

The restored server's cores limit the full storm, at 8 µs a fix. The goal was 3 µs there, and a third of a wallet's 200 µs. **Tuning missed both.**
[A fix without Merkle paths](fix-without-paths.md) came later, and replaced the figures below.

## The target

`go test ./internal/server -run NONE -bench PulledFix -benchtime 300x` replays pulled fixes of 1.7 coins, without sockets or a disk.
It took 5.8 µs a fix on one core of a busy AMD EPYC machine.

| Work | Share, % |
|---|---|
| Merkle paths, 7 SHA-256 calls a coin | 22 |
| 13 key shares, and the key from them | 14 |
| Opening the fix and sealing the reply | 13 |
| 13 tickets and their digest | 11 |
| Sorting and encoding the issuers' checks | 9 |
| Parsing | 6 |
| Installing, with its cache misses | 6 |
| Copies, queues and the log | 19 |

Wrong guess: that copies and allocation lead. Cryptography is 60%, or 3.5 µs, so no tuning reaches 3 µs.

| Option | Gain | Decision |
|---|---|---|
| Sort the checks as integers, and split them in one pass | 5.8, 7.0, 6.1 µs before, and 6.0, 5.2, 5.7 after, alternating: within the noise. The profile allows at most 5%. | Built. |
| `minio/sha256-simd` | 71 ns a hash in place of 91, or 5% | Rejected: a dependency with assembly, for less than the difference between two machines. |
| Pad the block ourselves, and read the hash's marshalled state | 60 ns a hash, or 8% | Rejected: that is half of a primitive. |
| A tag in place of the Merkle path | 22% | Not built: a payer could then install wrong ANs, which changes the voting rules. |
| Derive the fix's key from its tickets, in place of key shares | about 10% | Not built: a new construction, which needs a review. |
| **More coins in a fix** | Only the path and the install remain for each coin | Built for hosts, with 1,024 coins, and for small wallets, with 64. |

## The wallet

A coin takes 101 SHA-256 calls, 10 to 12 µs on that machine. Only stored tree nodes or the tag option would lower that.
In a profile of a wallet shard in `storm-tenth`, system calls had 23% and SHA-256 11%, and no other part stood out. So the lever is the number of datagrams.

After a wipe, a wallet of 30 coins made four collections of 8, because a fix had to fit one datagram. It now makes one, and sends its fix in fragments.
With 2,000 such wallets on virtual time, two alternating runs each, which leave out the sockets:

| | Datagrams sent by a wallet | Wallets' CPU time, s | All CPU time, s |
|---|---|---|---|
| Parts of 8 coins | 8 | 0.91, 0.92 | 1.25, 1.31 |
| One part in fragments | 4 | 0.85, 0.80 | 1.16, 1.12 |

Each wallet also needs 13 tickets in place of 52. TCP would do the same, but takes a handshake and a server's connection slot for each phone.
