# A runner that measures the product

Most runs were flagged `wallets_were_limit`, the checker ran under each wallet's lock, and skewed payees reduced a run to one shard. Unless stated, the figures are single runs of 25 servers and one shard on 4 cores of a busy machine.

## What the harness cost

| Share of a shard's CPU time in a storm | Before | After |
|---|---|---|
| Checker and tracker | 16%, under the wallet's lock | 7%, on another goroutine |
| Building and queueing events | Included above | 2% |

The second profile is also of the new repair messages, which give one event for 13 tickets, so the two gains are not separated. With the old messages, the queue alone changed neither the CPU time (7 s) nor the heal beyond the noise.

- **Page faults.** A first touch cost 1.8 µs per 4 KiB, and the heap grew into fresh pages during the load. It is now mapped beforehand. The effect on a run was not measured. Wrong guess: that huge pages would also make cache misses cheaper. A dependent random read took 471 ns without them and 443 ns with them.
- **Inspections** asked the target about 40,000 coins a second throughout the storm. They now pause while more coins than that are being fixed.
- **Merchants** ran on the goroutines that deliver every wallet's replies and timers. A wallet with 256 coins now has its own.
- **Snapshots** were copied in full, so five restores made five copies during the prelude. They are now hard links, evicted at the restore.

## Three distortions

| Distortion | Evidence | Change |
|---|---|---|
| A wallet polled and repaired from different ports. | A relay honors a grant only from the subscription's address, so by the code every request counted as ungranted. | One socket for all but the votes. |
| One shard competed for cores with the threads of 25 servers, fell behind and retransmitted. | Generated seeds 114, 120 and 124 settled in 52, 32 and 11 s, the first with a lag of 11 s. With the servers at nice 10: 26, 16 and 8 s, and at most 1.4 s. Servers then took about 1 s longer to start. | `--server-niceness`. |
| The transport took two unanswered datagrams and 0.5 s without a reply for a lost NAT flow, and closed a port at its second replacement. The subscriptions of every wallet on it were dead until their next poll. | On 32 cores, `settle-lossy` took 13.4 s in two of six runs and 3.1 to 4.3 s in the others; in one slow run the traced shard was unaffected. 975 nearly idle shards took 20 s for 1,100 coins. | Replaced ports stay open for a subscription's life, which hosts need too. Shards keep their ports. The 975 shards then took 0.7 s. |

## The flag

`wallets_were_limit` added up the samples in which any shard was late, so enough shards always set it. It also missed the time that notices waited in memory: up to 1.6 s in a run whose reported lag would have been about 60 ms. It now counts one shard's time and includes that wait. Lateness on cores that servers keep busy sets `machine_was_limit` instead. On 32 cores, none of the six `settle-*` files, `storm-tenth` and `wipe-tenth` set either.

## Skewed payees

Payments across shards would need a checker that joins clocks. The payees are instead dealt so that the shards' rates are even, and a merchant's shard gets as many wallets as it needs to collect at most half of their coins.

## 975 shards

With 975 wallet processes on 4 cores, each asked all 25 servers at once with a timeout of 1 s, and the `serve` phase had not ended after 6 minutes. Asking one at a time took 16 s. The prelude then failed, because all first payments started together and each shard idled for a multiple of that latency; they are now staggered. A run then passed on 8 cores, in a build that sampled once a second and collected garbage sooner so that the processes fit. It was not run on separate machines.

## Not shortened

On 28 wallet machines, `storm-full` spent 66 s seeding, 145 s in the prelude and 97 s in the audit. Merging the prelude's datagrams would break the rule that independent wallets share none. An audit by digests would be the product judging itself. `--seed-cache` and `--skip-audit` serve tuning runs instead.
