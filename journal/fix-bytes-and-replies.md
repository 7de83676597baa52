# The bytes of a fix, and its reply

## The problem

The restored server, the target, [limits the full storm](earlier-time-breakdown.md). It received 29 MB a second and sent 21, and a fix took it 3.2 to 3.8 µs in the Go benchmark, against a goal of 3.

## The byte budget

These sizes are counted from the encodings, for a pushed fix of 1.7 coins among 60 million. They leave out TLS and TCP.

| Direction | Field | Before | After |
|---|---|---|---|
| In | The relay's header | 11 | 7 |
| | Nonce, key coin, issuers and authentication tag | 41 | 41 |
| | Coins | 10 | 10 |
| | Tags, and ANs | 41, 27 | 41, 27 |
| | 13 tickets with one MAC | 27 | 27 |
| | **Sum** | **157** | **153** |
| Out | The relay's header | 10 | 7 |
| | The reply's request ID, nonce and authentication tag | 33 | 13 |
| | The reply's plaintext | 19 | 4 |
| | The coins in 13 checks, at about 2.4 bytes each | 53 | 53 |
| | **Sum** | **115** | **77** |

**Wrong guess: that bytes are half of the storm's cost.** The VMs' tunnel takes about one core at the quiet load, and 1.3 in the bulk, with 55 MB a second more. That is about 5 ns a byte, or 1.5 µs a fix.
In the same run, of 5dbb6e10, the fixes took 8.2 core-seconds in the server, or 5.9 µs each, and the whole storm 15.1. Verification had 4.9 s, the install and reply 2.1, the checks 0.65, and sending the replies 0.45.

## What was built

`go test ./internal/server -run NONE -bench PulledFix -benchtime 150x`, in turn on each of three cores of a busy Intel Xeon machine. Each row adds to the one above.

| Change | µs a fix | Bytes saved |
|---|---|---|
| None | 3.53, 3.61, 3.61 | |
| [A signed reply](#the-signed-reply), without nonce and encryption | 3.27, 3.44, 3.27 | 20 |
| A relayed frame omits a zero group, and the suffix that it shares with the previous frame. A reply's results precede the server's state. | 3.29, 3.49, 3.37 | 22 |
| The input of the 13 MACs is encoded once, and shares are written in place | 3.42, 3.35, 3.37 | |
| The replies of one step share the encoding of the server's state. A request is parsed in place, and a fix builds no unused reply. | 2.89, 2.87, 2.90 | |
| Scratch space for the checks, gaps without a branch, replies submitted for each group of fixes, and a prefetch of the segment's mutex | 2.92, 2.87, 2.85 | |

The fourth row shows no gain. Twelve more alternating runs of the final code gave a median of 2.96 µs (2.81 to 3.39) with that change, and 3.28 (3.06 to 4.52) without, so it stayed.
The last row shows none either. It answers costs that only the VM's profile had, about 0.6 core-seconds, since the benchmark's table fits the cache. Its gain by itself is not measured.

### On the VMs

Each commit ran `storm-full` once, on a fleet of its own, and the second also has changes to the relays and the allowance. So only the profile's rows can be credited to this entry, and processors may differ.

| Core-seconds of the target | 5dbb6e10, with the signed reply | 6b74b98b, with every row |
|---|---|---|
| Opening and verifying | 4.93 | 3.61 |
| Installing and answering | 2.05 | 1.52 |
| Building the checks | 0.68 | 0.61 |
| **Their sum, in µs a fix** | **5.5** | **4.1** |
| The whole storm | 15.1 | 11.3 |
| Seconds until 99%, and all, had healed | 10.1, 10.1 | 7.8, 9.7 |

## The target's other costs

In the profile of 6b74b98b, the ciphers, hashes and MACs of the fixes take about 2.0 core-seconds. The rest is system calls and many small costs.
Each row below is a Go benchmark of one change, on a Xeon machine with a load average of up to 400. The last column is the gain times 2.4 million coins, or the profile's share, and is an estimate.

| Change | Benchmark | Before | After | Core-seconds |
|---|---|---|---|---|
| `Store.ApplyFix` replaces a `Get` and a `Put` | `Fix$` of `internal/store` with `-coins 20000000`, ns a coin, median and range of 10 | 272 (243 to 308) | 233 (198 to 273) | 0.1 |
| A radix sort of a check's coins | `Batch/Build` of `internal/server/repair`, µs for 10,000 coins | 864, 974, 975 | 288, 342, 350 | 0.15 |
| Refusals are found without a branch on each coin | `Batch/MarkRefusals`, µs | 1,277, 1,509, 1,528 | 327, 466, 468 | 0.06 |
| The benchmark's server reports installs as bytes, and not as structs in gob | `InstallLog` of `internal/verify/bench/servers`, ns a coin | 96, 113, 114 | 37, 40, 40 | 0.17 |

The last row changes only the harness. `PulledFix`, which contains the first two, shows no gain: its medians of 12 runs were 3.17 µs before and 3.21 after, with a range of 2.8 to 4.3.

| Rejected | Result |
|---|---|
| `Prefetch` finds 32 cells before it loads any | 208 to 253 ns a coin, against 217 to 260 |
| `PREFETCHT0` in assembly, eight coins ahead of the install | 239 ns a coin, against 248. The instruction took 63 ns and the loads 69, probably both for the page walks. |
| Profile-guided optimization with the VM's profile | `PulledFix` took 3.62 µs, against 3.54, as medians of six runs |

These costs of that profile remain. None of the remedies was tried.

| Cost | Core-seconds | Remedy |
|---|---|---|
| Clearing and first use of heap memory, probably the host's page faults | 0.85 | A lower `GOGC` would touch fewer pages, but multiply the 0.18 s of collection. |
| `fdatasync`, the quiet load's included | 0.81 | Commits that are more than 5 ms apart would delay payments. |
| Reads and writes of streams, the quiet load's included | 1.0 | A busy link is already written only every 20 ms. |
| Anti-entropy, whose first pass starts when the server serves | 0.25, and its bytes | A later pass would find the transfers that were missed during the catch-up later. |
| Restoring 160,000 subscriptions | 0.22 | None is known. |

## The signed reply

The reply to a fix under key shares is its plaintext, with a 64-bit SipHash-2-4 MAC over the request's nonce and that plaintext. Fixes under other keys, as a host's, keep their encrypted replies.

| Question | Answer |
|---|---|
| Who can compute the MAC? | The wallet and the target. Its key is half of the former reply key, which is a hash of the 13 shares and now has no other use. |
| Can a relay replay a result? | Only for the same request, as before. The MAC covers all 96 bits of the nonce. |
| Can it guess? | Each guess is a frame to the wallet while the fix is open, and succeeds with probability 2^-64, like a guess of a ticket. A success hides one missing AN until the wallet's audit. |
| What is now visible? | The target's epoch, incarnation, stamp and load, the number of coins, and the indexes and reasons of refusals. The relay knew the coins already, and whether any was refused. An observer of the wallet's link sees only a result that is not inside a notice. |

The simulator precedes each such reply that travels by itself with a copy that passes every coin at a later stamp, and fails if a wallet accepts it.

## Why few coins are installed before the target serves

The comparison and the fixes share the same cores. In that run the target had only 0.25 to 0.45 cores idle in the first three seconds of its start-up, against 0.4 to 0.8 in the bulk. Its allowance was 55,000 to 171,000 coins, as in the bulk.
More early installs would thus mostly delay the comparison. Nothing was changed.

## Not built

The gains are estimates from the VM's profile.

| Option | Gain | Why not |
|---|---|---|
| The fix's key from 128-bit tickets, with the claims' digest in clear | 0.5 µs, for 12 bytes more | Tickets that omit coins would still need shares, so both would stay. |
| The same, and the relay adds the coins, roots and expiries that it already has | 0.9 µs and 44 bytes | The best remaining option. It changes the wallet, the relay and the target, and needs a review. |
| Issuers remember each collection, and a check names that instead of its coins | 0.45 µs and 50 bytes | Issuers would store requests that anyone may cause, and a ticket would have to cover its collection. |
| Issuers report their changed coins instead of answering checks | 45 bytes, and no CPU time | The target would index 24 copies of every payment. |
| The target reads the tags from its own table | 41 bytes | Not before the comparison, nor after a missed transfer. |
| Gaps of 16 bits in the checks | 6 to 8 bytes | Dense coins would take twice the bytes. |
