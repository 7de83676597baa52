# Confirm: how a vote becomes a record

A payment is saved at 19 votes, but each server still needs a certificate of 13 attestations to make the record final.

| Option | Status |
|---|---|
| The wallet carries the certificate in a second round | Not built. It doubles a payment's 50 datagrams. An attestation that any server can verify is a vector of 25 MACs, 200 bytes, so 13 of them exceed a datagram unless the wallet splits them by receiver. A wallet that quits after the save also leaves the vote, so the servers need their own way anyway. |
| Piggybacked on the coin's next request | Not built. A coin with a vote issues no tickets, so every coin at rest would be unrepairable. |
| Queries only | Each server asks all 24 peers about each of its votes, 50 ms after it: 600 reports per coin. |
| **Batches** | A coordinator, at first one per coin, proposes, collects and forwards: 72 messages per batch. Queries remain for what this misses. |

`experiments.patch` applies to commit a4701d7 and selects the variants of this page by `EXP=query`, `lazy` and `coord`.
The workload is `peak` with 32,000 wallets and 2 million coins, for 8 s, with `--shards 8`, on a 32-core AMD EPYC VM.
Three alternating runs at 4,000 changes a second; all checks passed.

| Variant | Server CPU, s | p99, ms | Server memory, MB |
|---|---|---|---|
| Batches | 87, 82, 87 | 17, 18, 22 | 215 |
| Queries only | 123, 119, 123 | 18, 19, 15 | 295 |

Batches save 30% of the servers' CPU time. Latency is the same, since no payment waits for either.

## Tried and not adopted

A server's profile at this rate is 42% system calls and 14% scheduler: it pays for wake-ups, not for work. Two changes
aimed at that. They ran on b86f0aa, twice each, while the host withheld up to 40% of the CPU time, so the latencies
(p99 from 31 to 1,113 ms) say nothing.

| Variant | Server CPU at 4,000/s, s | At 20,000/s, one run |
|---|---|---|
| Unchanged | 65, 91 | 132 |
| `lazy`: confirmations and other background changes wait for a vote's sync or the next tick | 80, 88 | fell behind |
| `lazy` and `coord`: 4 coordinators instead of 25 | 69, 72 | 105 |

`lazy` showed no gain; probably the votes keep the log syncing anyway. `coord` may save a fifth, but these runs do not
prove it, and one dead coordinator would send a quarter of all coins to the query path. It deserves a quiet measurement.

## One coordinator

With a coordinator per coin, each of 25 servers started a batch every 50 ms: 36,000 messages a second at any load, on all 600 links. Commit 91ff217
has one coordinator, and so 1,440. They no longer linger. No server handles more confirmation messages than before.

| Measure, 32 cores | 0c35e4b | With one coordinator |
|---|---|---|
| Busy cores at 4,000 changes/s; this change alone, without backups, switched within one run | 13.7, 14.2, 17.4 | 12.1, 13.2, 15.9 |
| Server CPU of `peak`, s; 22ab41f | 345, 344; 254 while the host withheld CPU time | 289, 295, 296 |
| Server CPU of `storm-tenth`, s; 1440a7a | 497, 484, 468 | 385, 383, 438 |
| Heal of `storm-tenth`, s | 4.1, 4.1, 8.6 | 4.1, 4.0, 6.6 |

The last two rows' third runs both lost CPU time to the host. The last three rows include the small changes of [payment-rate.md](payment-rate.md#a-second-attempt). The heal is paced by notices, and did not change.

- **The cost of a failure** was the reason not to adopt it earlier: until heartbeats stop, every vote would take the query path, at 600 reports. Two backups now propose what remains
  after 250 and 500 ms. Killing the coordinator at peak left p99 at 11.7 ms, against a quiet 14.3 ms.
- **A restored server should not coordinate,** so fewer recoveries rank first. A server with fewer recoveries than its peers even after its restore still does.
- **A mixed fleet is slow if the first three run the old code,** since each proposes only a 25th of the coins. At 1,500 changes/s on 10 cores, one run each, p99 was 147 ms with 49,813 queries, against 48 ms
  with those three upgraded first and 23 ms with all upgraded. The changelog gives the order.
- **Keeping a certificate for a ballot that arrives after it** was considered. At 36,000 changes/s that concerned 0.1% of votes, so it was not built.
