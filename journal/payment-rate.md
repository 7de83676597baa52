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

## Result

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
