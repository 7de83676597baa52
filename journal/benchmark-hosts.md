# Hosts, regions and sleeping wallets in the benchmark

Every published heal time came from simulated wallets on one network. A real host with 120,000 accounts had failed 40 to 82% of its payments in a storm on six cores,
where simulated wallets failed none. The `gateway` transport did not show that: it shared a host's sockets and store, but not its operations, limiter or HTTP server.
It is gone; 4fc1787 has it.

## Baselines

Commit 787d72b6, one 32-core AMD EPYC machine that ran nothing else. Each run passed its checks, and no payment failed. Times are in seconds.

| Workload | Online fractured coins | Table loaded | Serving | Healed | Confirmed | Quiet p99, ms | Storm p99, ms |
|---|---|---|---|---|---|---|---|
| `hosted-tenth` | 225,641 | 0.27 | 0.60 | 3.26 | 3.31 | 49 | 306 |
| `continents-tenth`, two runs | 240,077; 240,010 | 0.25; 0.23 | 2.16; 2.11 | 5.29; 5.14 | 5.46; 5.32 | 223; 223 | 265; 257 |
| `phones-tenth`, two runs | 125,428; 124,815 | 0.23; 0.20 | 0.60; 0.49 | 2.28; 1.44 | 2.88; 2.52 | 106; 105 | 134; 215 |
| `cold-volume-tenth` | 239,949 | 4.74 | 4.80 | 5.50 | 5.50 | 8.5 | 26 |

- **Wrong guess: that the host would fail payments here too.** With 32 cores it answered every request without an error. It used 148 s of CPU time in the 45 s load and 3.6 GB,
  and answered 5.8 s after its start. Its storm p99 is six times its quiet one.
- 120,000 accounts on four cores never reached the load: no payment of the prelude finished for a minute. Other jobs kept that machine's load average far above its cores, so the run shows little.
- In `phones-tenth`, 55% of the fractured coins belong to online wallets although 90% of the wallets sleep, because the top payees never do. `wake_to_heal_p99_seconds` was 0.79 and 0.80, over 14,700 wakes.
- A NAT timeout of 30 s dropped no datagram. In virtual time, a timeout of 2 s delayed the last repair to 17.9 s.

## How a host is run

| Question | Options | Choice |
|---|---|---|
| Which program | A separate `lodestone` file, or the same command inside the benchmark's executable | Inside. A run needs one file, and a mutant's defect reaches the host. |
| Seeding | Paying every account through HTTP; restoring a backup; writing the store | The store, in one function. Six million payments would take half an hour at the measured 3,700 changes a second, and a restored host is in a gap. |
| Payments between hosts | One shard for each host, with payments across shards; or every shard's accounts on all hosts | The second. A coin's history stays on one clock, and the checker needs no merge. |
| Delay, loss and NAT | A proxy for 25 UDP and TCP ports; or the wrappers that the servers already have | The wrappers. A proxy would copy each packet twice more on the same cores. It was not built. TCP handshakes and the transport's pings are not delayed. |
| A 5xx response | Count the payment as failed; or repeat it, as the API's documentation says | Repeat it, and report `retried_payments` beside `failed_transfers`. |

A killed host keeps its unsynced writes, since nothing wraps its disk.

## What the checker can know of a host

Its traffic is sealed, so the rules on the votes before a save, and on honest fixes, cannot see it. The rest apply to its HTTP responses and to reads of the servers.
A build whose host reports a taken coin as saved failed `hosted-races` with 255 `generation_saved_twice`, 46 `late_rival_succeeded`, 86 `coin_lost` and 86 `holding_without_save`.

**Heal times come from reads.** The earlier 40,000 coins a second would need 6 s for one pass over a storm that should end in 2 s. A hook in the server would be the product
judging itself. The reads now sample the fractured coins, and double while enough of a sample has healed. They are served under the target's writer lock, so their number matters.
The table compares them with the server's own gauge, for 45,000 coins on four cores.

| Doubling from | Reads for each coin, by calculation | Gauge, s | Benchmark, s |
|---|---|---|---|
| An eighth healed, from 1,024 coins in 100 ms | 8 | about 3.4 | 3.60 |
| **A quarter healed**, from 4,000 coins in 100 ms | 4 | 2.29 to 2.40; 2.35 to 2.46 | 2.34; 2.49 |

Asking every account for its confirmation would be a larger load than the repair, and the host's total of suspect coins visits all accounts and includes running payments.
`confirmed_seconds` therefore samples the coins that healed last.

## What it found

Of 24 generated workloads with random new fields, all passed their checks. In two, a host refused honest sends with `restored_coins`: a slow receive had been taken for
one that a copy of the wallet had saved. Simulated wallets use no idempotency keys, and did not show it. d17f5b51 fixed it.

## Limits of two figures

- **`idle_packets_per_wallet_hour` reads 432 where the long-run rate is 500.** The quiet part of a run sees each wallet's second poll. The backup's reply to every third poll
  comes later, and the starts are spread over 25 s where the mean period is 24. A steady figure needs 72 s more of set-up. With starts spread over less than a period it read 0, so it is null for small runs.
- **`wake_to_heal_p99_seconds` omits the final checks' wakes.** Those wake tens of thousands of wallets at once, which the workload did not ask for.
