# Reaching wallets after their servers restart

Subscriptions were only in memory. A wallet whose primary and backup had both restarted heard of a recovery at its next poll,
up to 25 s later.

## Options

| Option | Result |
|---|---|
| Journal each subscription's whole state, and evaluate it against later recoveries | Rejected without building it. Ballots raise a subscription's stamp, and the last of those changes are always lost in a crash. Every restored wallet would count as at risk on every rebooted server: 25 grants from each of two servers after a fleet reboot. |
| Journal only how to reach the wallet, and ask it to poll | Built in 0741e6d. The answer to the poll is exact, and costs one round trip. |

A restored subscription is silent while the wallet's other server keeps its process, since that one grants already. So a single
restart causes no traffic, and a restored target relays none of its own storm for those wallets.

The journal lags by up to 500 ms, which is 2% of all renewals, and a wallet renews both subscriptions at once. So the wallet keeps
its previous poll open. The first version closed old polls by age and count; during an outage, unanswered polls then displaced the
only one that a server had stored.

Restoring the fullest journal of a full-size server (739,200 records, 160,000 subscriptions) takes 0.31 s in the background
(`BenchmarkRestoreRecords`, busy machine). The effect of its two syncs a second on payment latency was not measured.

## Real processes

`settle_seconds` of single runs on a 32-core machine with a load average of 90 to 400. A star marks a run that the wallet processes
limited; such figures say little.

| Workload | Target | Before (c5db053) | After, in order |
|---|---|---|---|
| `generate --seed 8` | 4.2 | 26.4* | 1.3, 2.8*, 1.2 |
| `races` | 4.6 | 30.3* | 47.0*, 39.6*, 3.7* |
| `generate --seed 3` | 4.8 | 3.8* | 5.1*, 4.0* |
| `generate --seed 5` | 4.2 | not run | 9.0, 11.4; after the last two fixes below, 19.6* and 19.9* |

Seed 3's 47,000 requests are no fault of timing: each of its 600 fractured coins needs a fix on about 13 servers.

## Virtual time

Real runs could not tell a slow timer from a slow CPU, so `internal/verify/settle` runs generated faults in virtual time.
With the journal alone, 17 of seeds 1 to 200 missed the target, by a factor of up to 6.3. After the fixes below, 4 of the 300 unseen
seeds from 2001 missed it, by up to 1.8.

| Cause | Fix |
|---|---|
| The amplification limit dropped a wallet's seventh grant before its first answer arrived | Proving the address queues the rest again |
| A job whose target or relay was lost used all five timeouts | The relay grants again, and that grant replaces the job |
| The relay took a fix that died with its target for a queued one | A restart clears its table of forwarded fixes |
| The wallet believed that it was queued for a busy target | It reports that target again |
| A stalled payment missed the return of a quorum, and kept its long timeout | News of a recovery or restart resumes it; the last retransmission uses the first timeout |
| Parallel jobs multiplied one coin's backoff | A refusal counts once |
| Requests for tickets backed off to eight timeouts during an outage | At most two |
| Replies of paused servers inflated the round trip to seconds (seed 5, with 1,500 wallets: 9.4 s, then 3.6 s) | A prompt reply shortens a running timeout, and a job's is bounded |

Three of the four remaining misses were traced. In each, a fix got no reply and its job waited out a backoff that doubled without limit,
to spare a slow target the copies. The relay drops those copies, so a fix now waits at most two timeouts too (seed 2129: 8.1 s, then 5.3 s).
With the same 5 attempts, wallets gave up sooner and a slow target got 42% more requests, so a fix has 9.
In seed 420, a coin's first repair waited for two round trips that a pause had inflated to 3.7 s; that round trip is now bounded.
