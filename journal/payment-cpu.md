# CPU time of a payment

The sustained rate was 1.5 times etcd's ([payment-queries.md](payment-queries.md)), so the aim was a quarter less CPU time for each change. **That is missed:** the servers' time fell by 5 to 9%, and the total by about 2%.

All runs are `peak` with 50,000 wallets and 1.5 million coins, for 15 s, with `--server-threads 1 --skip-audit`, on 8 cores of a 32-core AMD EPYC VM whose other cores were busy.
The base is 9223916, and variants ran in turn. The machine's speed drifted by more than any single change gains: the base had a p99 of 1.1 s at 4,000 changes a second, and an hour later 0.3 s at 8,000.

**Wrong guess: that CPU seconds at a sustained rate measure the cost.** The 27 processes used 101 to 117 of the 120 s at every rate from 2,500 to 11,000.
Time that one part saves goes into smaller batches, more syncs and more wake-ups. Latency shows a gain better than CPU time does.

## Where the time goes

`perf` sampled all processes at 4,000 a second, while the claim checks ran. Go's own profiler does not see its monitor thread.

| Cost | Share of all samples, % |
|---|---|
| Peer links: TLS and system calls | 13 |
| Sending datagrams, servers and wallets | 11 |
| Peers' messages about votes, and anti-entropy | 14 |
| Opening and serving requests | 10 |
| Go's monitor threads, which wake every 70 µs after a system call | 7 |
| Syncs | 6 |
| The benchmark's checker | 6 |

**Wrong guess: that claim checks are the main cost.** At 3,000 a second, one run without any had a median of 75 ms against 94, and used 109 s against 112.

Queries were larger. At 4,500 a second the servers sent 8,690, which is 417,000 messages against 21,600 of the coordinator's batches.
Half were for a wallet's second pass, and most others for a coin that was spent again before its confirmation. Each such ballot made all 25 servers query.

## Each change by itself

At 4,500 changes a second, three runs each:

| Variant | Servers, CPU s | Wallets, CPU s | p50, ms | p99, ms | Kept |
|---|---|---|---|---|---|
| Base | 71, 71, 73 | 42, 42, 38 | 220, 99, 88 | 1,750, 245, 219 | |
| A ballot waits for an expedited certificate before it queries (b2695d0) | 68, 65, 65 | 43, 45, 43 | 218, 94, 88 | 1,480, 267, 388 | yes |
| Anti-entropy pauses 1 s for each 1,000 changes a second, up to 10 s (b3624e5) | 72, 70, 67 | 42, 43, 38 | 99, 161, 66 | 238, 2,205, 188 | yes |
| Votes in a table that can be prefetched (9a05e90) | 69, 70, 69 | 41, 42, 41 | 88, 112, 93 | 265, 360, 238 | yes |
| A wallet skips outcomes below a fast quorum, and scans its key coins once (b61a6c8) | 70, 71, 70 | 41, 40, 40 | 116, 86, 124 | 442, 304, 410 | yes |
| First claim checks through two shared relays (005d8ce) | 72, 71, 69 | 41, 43, 40 | 130, 159, 76 | 446, 452, 203 | no |
| Servers under `SCHED_BATCH` (55e129a) | 71, 68, 69 | 42, 43, 40 | 187, 146, 108 | 732, 382, 266 | no |
| All six | 61, 62, 60 | 44, 42, 42 | 47, 33, 32 | 303, 146, 95 | |

Only the first is clear of the noise by itself. In one run each it cut the queries from 8,690 to 1,023. Most of the rest follow a wait that timed out behind a slow coordinator.
It costs a waiting ballot up to a tick and half a round trip, or 100 ms and two round trips if no certificate comes. A fleet without a certificate in the last 250 ms queries at once.

The next three remove work that was 2 to 3% of the profile each. A busy server now learns a missed transfer up to 9 s later, unless it was cut off from a quorum or a ballot shows the gap.

- **Shared relays** keep 96 links busy instead of 600. Rejected: on separate machines, two operators would carry every wallet's claim checks.
- **`SCHED_BATCH`** stops the monitor thread from preempting others. One run with it for wallets and servers had a median of 29 ms against 92, but a library cannot set its host's policy.
  For the servers alone, beside the kept changes, p99 was 156, 102 and 129 ms at 4,000 a second against 149, 90 and 156 without. At 6,000 it was 431, 306 and 124 against 599, 260 and 183. Rejected as unproven.
- **Later claim checks** were not built. A delay beyond 15 s would move them out of the measure.

## The kept changes together

| Changes a second | Variant | Servers, CPU s | Busiest server, CPU s | Wallets, CPU s | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 4,000 | Base | 70, 66, 70 | 3.0, 2.9, 2.9 | 38, 35, 38 | 57, 64, 64 | 150, 200, 228 |
| | Kept | 65, 65, 64 | 2.8, 3.0, 2.8 | 40, 37, 42 | 46, 30, 59 | 149, 90, 156 |
| 6,000 | Base | 69, 68, 67 | 5.3, 2.9, 2.8 | 45, 44, 42 | 211, 101, 70 | 773, 567, 222 |
| | Kept | 63, 61, 62 | 2.8, 2.8, 2.7 | 45, 45, 43 | 103, 67, 53 | 599, 260, 183 |
| 8,000 | Base | 68, 67, 65 | 2.8, 2.8, 2.7 | 43, 46, 43 | 92, 116, 71 | 280, 363, 235 |
| | Kept | 61, 62, 61 | 2.7, 2.8, 2.9 | 47, 48, 49 | 67, 71, 89 | 288, 323, 370 |
| 11,000 | Base | 65, 65, 65 | 3.0, 2.9, 2.9 | 52, 50, 50 | 770, 331, 245 | 6,808, 1,792, 1,579 |
| | Kept | 62, 61, 62 | 2.9, 2.8, 2.9 | 53, 52, 53 | 392, 135, 336 | 4,301, 501, 1,983 |

The busiest server gains nothing. One more run of the base at 8,000 had a p99 of 1.8 s. These runs do not show a higher sustained rate.
