// Package report merges the results of all roles into one report, as JSON, as an
// HTML page and as a text summary.
//
// # Fields
//
// All durations use monotonic clocks. A figure with nothing to measure is null, and an infinite one is the largest
// 64-bit float.
//
//   - verdict, date, error, role_failures: PASSED, FAILED, INCOMPLETE after a lost machine, ABORTED with its error, or
//     UNFINISHED for a run that is in progress or was killed. The last two have no figures.
//   - passed, violations, coins_lost, coins_unhealed, findings, check_counts: The checks, with up to five examples per
//     rule.
//   - fractured_coins: Distinct coins whose AN a server lost by a restore or wipe, or missed during an outage. It
//     comes from the wallets' record.
//   - healed_by_fix, healed_by_transfer, healed_unobserved: How each last healed: a fix was accepted, the server
//     acknowledged a new owner's AN, or only the audit showed it passing. The last kind counts as healed at the time
//     of the audit. Lost replies can hide that a coin passes, so every 100 ms the shards also read the state of up to
//     1,000 fractured coins from each server, in rotation. With hosts these reads are the only source, and a fractured
//     coin that passes without a new owner counts as fixed. They then cover 4,000 coins, and more at once while a
//     quarter of them pass.
//   - refuted_installs: A fixed coin heals at the time at which its server reports the synced install, provided that
//     a reply, a read or the audit later shows it passing. This counts the reports that precede the fix's first
//     transmission, or a read that shows the coin failing, by over 50 ms. Such a coin heals when it is seen passing.
//     Overlapping faults can cause a few.
//   - other_fractures, other_fracture_seconds, other_fracture_p99_seconds: Saves that a server had not acknowledged
//     after 1 s plus the network's delay, that needed a fix, or whose vote a new round dropped, with no outage to
//     explain it. The times are the longest and the p99 from the save until the coin passes.
//     They are in the plot and not in the heal times.
//   - heal_seconds, heal_p99_seconds: From the last restored or wiped server's process start until all, or 99%, of the
//     online wallets' fractured coins pass on all 25.
//   - online_fractured_coins: The coins that those two cover: their owners did not wake after that process start.
//   - confirmed_seconds: As heal_seconds, until the owners have the target's confirmation too. An owner that had no
//     reply is asked every 100 ms, or up to every second while many wait for their next polls. Hosts are asked about
//     the 32 coins that healed last in each 100 ms.
//   - wake_to_heal_p99_seconds, wakes_with_fractured_coins: From the wake of a wallet with fractured coins until it has
//     none, even if it sleeps in between, and the number of such wakes. They omit the wakes of the final checks.
//   - settle_seconds: From the end of the last fault until every coin that a fault fractured, and whose owner is
//     online, passes on all 25. A fault ends at the server's process start, at the end of a pause or partition, or
//     when wallets wake or restart. slow_disk and clock_skew do not count, nor does an owner that wakes later.
//   - settle_target_seconds, settle_target_met: 4 s plus 20 times the longest (rtt_ms + jitter_ms), plus what
//     remains of the 8 s after wallets woke or restarted. It applies up to 250,000 fractured coins. A miss does not
//     fail the run.
//   - stalled_payment_seconds: From the end of the last fault until every uncontested payment that arrived before it
//     is saved.
//   - settle_p99_ms: The worst payment p99 of the 10 s windows that start every second from 2 s after the end of the
//     last fault.
//   - repair_requests: Transmissions to one server, from the first fault until the coins have settled, other than
//     votes, polls and checks of sent coins. Both ends are rounded outwards to 100 ms.
//   - woken_heal_seconds, woken_heal_p99_seconds: The heal times of offline wallets, from when each was woken.
//   - table_load_seconds, serving_seconds: From that process start until the server has its whole coin table in
//     memory, and until it serves.
//   - restores: One element for each restore or wipe: servers, the process start at_s, and the figures of the same
//     names for the coins that fractured, and the payments that arrived, before the next one. heal_seconds is the sum
//     of startup_seconds (until it serves), ramp_seconds (until coins heal at half the peak rate), bulk_seconds (until
//     99% have healed) and tail_seconds. peak_coins_per_s and peak_fixes_per_s are those of the best second, and
//     healed_per_250_ms counts coins from the process start. wallet_garbage_collections counts those of all shards
//     during the heal.
//   - restores[].breakdown: The input of benchmarks/time_breakdown: the process start as Unix time, the latency of
//     single requests during the heal, and when each shard's wallets asked for tickets, had them, and were healed.
//   - notice_p50_seconds, notice_p99_seconds: From that process start until an online wallet first saw a sign of the
//     recovery. A wallet with nothing to repair sees none before its next poll or payment.
//   - transfers_per_s: Changes saved within the timed load, a second. A contested coin counts once.
//   - payments, failed_transfers, skipped_payments, contested_payments, late_rivals: Counts. A failed transfer is an
//     uncontested payment that was never saved.
//   - retried_payments, host_errors: Payments that got an error from a host at least once, and those errors by route
//     and code. A client that does not repeat its requests would have failed them.
//   - quiet_p50_ms, quiet_p99_ms: Latency of uncontested payments before the first fault, from the scheduled arrival
//     until the payee's save is synced.
//   - storm_p99_ms: The worst p99 of the 10 s windows that start every second from the first fault.
//   - restored_server_share, restored_server_share_during_heal: Share of payments for which a restored or wiped
//     server, once serving, answered within 100 ms plus the longest network delay: until the end of the load, and
//     until the heal ends. With hosts, the server is asked at that time about up to 200 payments a second.
//   - tickets_issued: Tickets that wallets received, or with hosts, that the servers counted.
//   - tickets_expired, tickets_expired_at_servers: Tickets that wallets discarded plus those that servers found
//     expired, and the second part alone. A ticket may be in both parts.
//   - discovery_requests_per_s_per_server: Polls before the first fault. It is steady only in a run whose wallets
//     started over a full 25 s, which takes 2,000 wallets.
//   - idle_packets_per_wallet_hour: Packets sent and received, before the first fault, by the running wallets that had
//     no payment until then. With hosts, it is their packets in the idle phase, per account. It is null for fewer than
//     2,000 wallets, unless they are simulated and have 25 s before the first fault. A window under 72 s misses the
//     backup's reply to every third poll, and reads 432 where the long-run rate is 500.
//   - nat_dropped_datagrams, suspensions, wallets_woken_by_faults: Counts that show those features at work.
//   - server_cpu_seconds, wallet_cpu_seconds, datagrams, stream_replies, requests, wallet_connections: Totals over the
//     timed load. Datagrams are those that wallets sent and received. Connections count the pairs of a wallet and a
//     server that began to use TCP. Wallet CPU includes the checker and the hosts.
//   - server_peak_rss_bytes, server_disk_bytes, wallet_peak_rss_bytes: The largest of any process.
//   - wallet_saturated_seconds, wallets_were_limit: The longest that one shard used 90% of its threads, or delivered a
//     message or timer 50 ms late, in samples of 100 ms. The flag needs 0.5 s that are a tenth of settle_seconds, or
//     that lie in a 10 s window in which the average shard was saturated for 1%. A flagged run's times describe the
//     wallet processes.
//   - machine_was_limit: The same flag for the samples in which a shard was late while the cores that it shares with
//     servers were 90% busy.
//   - wallet_peak_cpu_share, wallet_peak_lag_ms: The worst such sample.
//   - server_machines, wallet_machines: The median and highest share of CPU time that hypervisors withheld during the
//     load.
//   - wallet_transport, hardware, shards, warm_restore, workload: How and where it ran.
//   - hosts: Each host's CPU time, peak memory, kills, and the time that each of its processes took to answer. A host's
//     traffic is sealed, so repair_requests, requests, and the figures on notices, polls and fixes are null or 0.
//   - relays: The separate relays' CPU time, which is part of server_cpu_seconds, their largest peak memory, the polls
//     and fixes that they counted, and their kills and pauses.
//   - series, servers: Per second: transfers, fractured coins, and the latency and last save of the payments that
//     arrived in it. Each server's restarts and its own counters.
package report
