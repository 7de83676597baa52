# Payments beside etcd

The targets are twice etcd's rate at saturation and half its p99 at 4,000 changes a second. All runs are from a 32-core AMD EPYC VM with one disk and no other job; its host had other tenants.

## Experiments

These used `peak` with 24,000 wallets, 1.8 million coins and `--shards 8`, for 8 s at 4,000/s and 10 s above. Each figure is one run, so only large differences count. One batch of four runs, in which the host withheld a third of the CPU time, is left out.

### Saturation

At 30,000/s the median was 35 ms, but only 23,400/s were saved and p99 was 20 s. **Wrong guess: that the fleet was out of CPU.** No change to the servers moved that result, and merging the payments of one wallet did. The largest merchant gets a seventh of all payments, and started 25 requests for each, with no limit.

| Variant at 30,000/s | Achieved | p99, s |
|---|---|---|
| Unchanged | 23,400; a second run did not end in 70 s | 20.3 |
| Servers sync at most every 4 ms | 23,400 | 17.9 |
| One coordinator confirms all coins | 23,400 | 19.6 |
| Confirmations every 250 ms | 23,300 | 20.7 |
| 2 threads per server | 22,800 | 19.5 |
| 4 shards of 8 threads | 23,500 | 20.6 |
| No claim checks by payers (a bound, not a design) | 23,700 | 18.7 |
| One-coin payments through a relay | 24,200 | 16.6 |
| `gateway` transport | 25,200 | 15.1 |
| A wallet merges the payments that arrive within half its queueing delay | 29,500 | 1.7 |
| A wallet has 8 payments in progress, and merges those that wait | 29,400 | 1.4 |
| **The same with 2** | 30,000 | 0.16 |

Merging by time limits nothing: with twice the delay and three of the server changes, 40,000/s still had a p99 of 13 s. The window is admission control as well. A fixed window of 2 would make a distant merchant's payments wait for up to a round trip, so it grows by one for each 4 ms of the lowest round trip.

| Variant at 40,000/s | Achieved | p99, s |
|---|---|---|
| Window of 8 | 37,100 | 2.1 |
| Window of 1 | 38,900 | 1.3 |
| **Window of 2** | 38,700 | 1.1 |
| + servers sync at most every 4 ms | 39,300 | 1.0 |
| + `gateway` transport | 38,700 | 1.2 |
| + one coordinator | 39,600 | 0.67 |
| + no claim checks | 39,800 | 0.19 |
| + `--server-threads 1` | 39,800 | 0.19 |

One thread per server cuts the servers' CPU time from 170 s to 121 s when 25 share a machine.

### Latency

| Variant at 4,000/s | p50, ms | p99, ms | Server CPU, s |
|---|---|---|---|
| Unchanged, three runs | 9.8, 8.1, 7.4 | 23, 18, 19 | 90, 85, 82 |
| No wallet waits for a sync (a bound) | 3.1 | 7.8 | 88 |
| The payer does not wait for its sync (a bound) | 7.0 | 21 | 88 |
| Ballots derived during the intent's sync | 10.8 | 24 | 87 |
| 16 MiB of zeros ahead of the wallets' logs; of all logs | 7.4; 7.9 | 17; 18 | 80; 80 |
| Servers sync at most every 2 ms | 10.0 | 26 | 94 |
| One coordinator; with the zeros too | 7.5; 7.5 | 26; 19 | 69; 68 |
| Confirmations every 250 ms | 8.5 | 26 | 80 |
| 2 shards | 7.7 | 17 | 84 |
| 1 thread per server and 2 per shard | 8.3 | 23 | 87 |
| `gateway` transport | 8.6 | 24 | 85 |
| One-coin payments through a relay | 23.9 | 45 | 89 |

None was kept. Only the removal of all three wallet syncs reaches half of etcd's p99, and each keeps a promise. Without the payer's, a crash lets an honest wallet hand out a coin twice. Without the intent's, a payee can own a coin that it does not know. Without the credit's, it can report one payment twice. The relay saves 42% of the wallets' datagrams and no server CPU time. One coordinator saves a fifth of that time; its cost when that server dies was not measured.

## First result

Commit 71d02c9 and etcd 3.7.4 ran `peak` itself in turn, three times. A rate is sustained if p99 stays under 1 s for 15 s. The runs at 4,000/s had default flags.

    go build -o bin/ ./cmd/lodestone-bench
    (cd benchmarks/etcd && go build -o ../../bin/etcd-bench . && cp "$(go tool -n server)" ../../bin/etcd)
    benchmarks/etcd/find_saturation.py 20000 etcd bin/etcd-bench --etcd bin/etcd
    benchmarks/etcd/find_saturation.py 36000 lodestone bin/lodestone-bench run --server-threads 1

| | Lodestone | etcd |
|---|---|---|
| p50 at 4,000/s, ms | 8.7, 8.3, 11.8 | 7.5, 6.9, 8.2 |
| p99 at 4,000/s, ms | 15.9, 14.0, 24.0 | 18.8, 15.8, 20.8 |
| Sustained changes/s | 32,000, 44,000, 36,000 | 20,000, 20,000, 16,000 |
| p99 at that rate, ms | 154, 783, 292 | 810, 606, 271 |
| p99 one step higher, ms | 1,971, not finished, 2,487 | 4,739, 2,268, 1,679 |

The medians are 1.8 times etcd's rate and 0.85 times its p99, so both targets are missed. The p99 ranges overlap. With `GOMAXPROCS=8`, etcd did not sustain 24,000/s either (one run).

## A second attempt

These ran `peak` itself. At 4,000/s the variants were switched every 4 s within one run, and a figure is the median of three seconds.

### The shared disk sets the latency

| Writers of 400 bytes | `pwrite` and `fdatasync`: p50, ms | `O_DSYNC` | `O_DIRECT` | Both |
|---|---|---|---|---|
| 1 | 0.13 | 0.13 | 0.14 | 0.12 |
| 8 | 0.42 | 0.38 | 0.44 | 0.43 |
| 33 | 1.01 | 1.08 | 1.08 | 1.14 |

The disk takes about 30,000 syncs a second, however they are made, and 25 servers that commit back to back keep it near that. So servers were made to commit less often.

| p99 at 4,000/s, ms | Shared disk | Shared disk, another run | Data in memory |
|---|---|---|---|
| No pause | 12.6, 13.0, 14.2 | 12.1, 11.1, 20.3, 21.9 | 3.4, 5.3, 5.1 |
| 1 ms after each commit | 9.7, 11.3, 10.2 | | |
| 2 ms after each commit | 9.2, 12.3, 9.5 | 9.7, 9.1, 21.0, 32.7 | 5.4, 7.4, 6.4 |
| Twice the commit's duration after it | 9.3, 11.1, 11.8 | | |
| A commit at most every 2 ms (f132e2a) | | 8.3, 11.6, 21.8, 24.7 | 7.9, 6.7, 6.3 |
| At most every 3 ms | | 9.3, 10.8, 32.1, 23.9 | 8.0, 7.2, 7.5 |

The host withheld CPU time in the second half of the other run. **Rejected:** a pause would bring this benchmark to about 0.6 times etcd's p99, but a deployed server has a disk of its own,
where it only adds 1.5 to 2.5 ms to the median. A payment window of 6, a linger of 60 or 100 ms, and syncing only for a waiting message gained nothing.

### Saturation

Overload always began 5 s into the load, when the payers start to check for claims. Those checks are about two fifths of all requests.

| Change | p99, s; one run per figure | Kept |
|---|---|---|
| Full transfers exceed the window, up to 8 | at 40,000/s, 2.9 to 2.2; at 48,000/s, 9.2 to 3.8 and 6.6 to 3.9 | 50f7959 |
| A transfer's secrets are derived outside the wallet's lock | at 40,000/s, 2.2 to 2.2; at 48,000/s, 8.4 to 9.2 and 7.2 to 6.6 | no |
| The benchmark touches its wallets' heap before the load | at 40,000/s, 1.9 to 0.7 | no: it changes the benchmark, not the product |
| 12 threads for each wallet process | at 36,000/s, 4.7 to 4.2 | no |
| No tag for a coin that all reports have passed; prefetched proposals and queries; 4-byte keys for votes | not measured alone; each was 1 to 5% of a profile | 5ada778, 1488ce3 |
| No decision on a vote below a fast quorum | not measured alone | no: it could delay the rejection of an invalid offer |

**Wrong guess: that queries started the collapse.** They were up to a seventh of the servers' time, but counters showed them for about 1% of votes. The largest merchant's lock was
the serial section: 219 s of waiting in 4 s, against 3 s in a process without a large merchant. Page faults on the benchmark's growing heap were 17% of the wallets' time.

| In turn on one host | 0c35e4b | 22ab41f | etcd |
|---|---|---|---|
| Sustained changes/s | 32,000, 44,000, 44,000 | 44,000, 48,000, 48,000 | 20,000, 20,000, 20,000 |
| p99 at 44,000/s, ms | not run, 608, 316 | 139, 137, 126 | |
| p99 at 4,000/s, ms | 1,674, 28.9, 13.8 | 13.0, 13.3, 14.6 | 16.9, 14.1, 17.5 |

The host withheld 3,200 CPU seconds in the first run of 0c35e4b. Its other two runs already had 2.2 times etcd's rate, so the host, more than these changes, explains the rise from 1.8.

### On other hosts

At 1440a7a, 44,000/s had a p99 of 4.0, 16.4 and 1.6 s, the first with little CPU time withheld. A regression was suspected, so both ends ran in turn on a third host:

| p99 at 44,000/s, ms | | | | |
|---|---|---|---|---|
| 22ab41f | 12,651 | 1,244 | 92 | 132 |
| e300608 | 1,693 | 1,840 | 129 | 114 |

They moved together. etcd did not run on those two hosts.
