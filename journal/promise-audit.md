# The promise audit on real processes

A model that wrote none of the product listed the promises of the README and the manual, and built
`test/audit` to check them. It changed no product code.

## The problem

The earlier checks each covered one part. [The first audits](audit.md) read the benchmark's record, which has no hosts.
[The failover check](failover-check.md) had no lying server and produced no refund, and its program was not kept.
The simulator has a lying server, but no real process, socket or database. No check had all of these at once, or could be repeated with one command.

## The design

| Part | What runs |
|---|---|
| Fleet | 25 servers with one separate relay each, and a unit with 7 denominations. Each server, wallet and daemon has an ext4 image, so a power loss discards its unsynced writes. |
| Intact wallets | 8 Go wallets, a single wallet's daemon, a host on a file, and a host on PostgreSQL with a standby daemon and a synchronous replica. Each host has 8 accounts. |
| Restored hosts | One more host of each kind, with 4 accounts, which returns to a backup, a dump or a base backup under load. Its clients pass `Restore-Id`, and its operator follows the manual. |
| Other wallets | 60 idle Go wallets, which get no call until the end, and 2 for probes. |
| Load | 50 scenarios a second, whether or not the earlier ones have finished: payments with change, partial cancels that cause refunds, rival payees, cancels that race, concurrent repeats of a key, transfers between accounts, rotations and mints. Attempts time out or disconnect at random. |
| Observers | A follower of each event log, a webhook receiver, token replacements, restores from a seed, and each server's view of recently paid coins. |
| End | The lying server stops, and the load must finish without it. It and four honest servers are then rolled back. The wallets must heal by themselves, and every key is repeated. |

Faults run in concurrent groups, within the documented limits: at most 5 honest servers have lost state at a time, and only a synchronous replica is promoted under the intact host.
A fault counts only with evidence that it took effect:

| Target | Faults | Evidence |
|---|---|---|
| Servers | Kill, pause, restart of up to all, reboot, power loss of all, snapshot restore, wipe, only 12, 13 or 14 running, and a rollback of 5 of the 14 or 19 that alone have saved a payment | The exit signal, the process state, a lost unsynced file, a new incarnation |
| Network | Partitions of servers, of their peer links, in one direction, of replies, and of the whole network; loss and duplication | A packet counter of the rule |
| Relays | Kill, pause, partition | The same |
| Wallets and daemons | Power loss, pause, SIGTERM, partition, kill of both daemons | The same |
| PostgreSQL | Kill, pause and partition of the primary, kill of the replica, promotion while the primary is ahead | The same, and the result of `pg_promote` |
| Restores | A host's backup, `pg_restore`, and the promotion of an old base backup under running daemons | An acknowledged account is missing afterwards |

### The lying server

Server 0 and its relay run a build whose encoders pass each message through package `lies`. It is the coordinator for the first half of that phase.
A lie counts only if the message differs from the true one and still parses. Each of 21 kinds gets a new probability, from 0 to 1, every 1.5 s.

| To | Kinds of lie |
|---|---|
| Wallets | Votes and check reports (decided, locked, rival, later, earlier, unminted), fix results, tickets and roots, notices (hidden, harmless or invented recoveries), scans, free IDs, and a reply's epoch, stamp and counters |
| Peers | Query reports, endorsements, proposals, certificates, rounds, tickets, ticket checks, catch-up blocks, anti-entropy, heartbeats, incarnations and load |
| Its own disk | A second vote in one round, for a rival |

An overlay was chosen over a proxy, which would need the channel's keys and a copy of its code, and over a switch in the product.

## Promises and rules

"Intact" rules skip the restored hosts. The others hold across restores too.

| Promise | Source | Rules |
|---|---|---|
| No crash loses a saved coin. | Promise 1 | `each_minted_coin_ends_in_one_wallet`, `wallet_keeps_saved_coins`, `saved_coin_is_neither_spent_nor_unknown` |
| No other wallet saves the same payment, whatever one server sends. | Promise 1 | `generation_has_one_owner`, `coin_is_credited_to_one_key`, `cancel_excludes_receive` (intact), `servers_agree_on_each_generation` |
| A server never returns to an earlier owner. | Promise 2 | `server_never_returns_to_an_earlier_owner`, `rollback_brings_back_no_earlier_owner`, `earlier_owner_does_not_pass`, `spent_payment_is_not_claimable` |
| A fix needs 13 other servers. | Promises 2 and 4 | `13_servers_accept_no_fix` |
| Every coin returns to all 25, and a running wallet needs no command for that. | Promise 3 | `servers_heal_without_repair_calls`, `every_coin_passes_on_25_servers` |
| A minority decides nothing, and 14 servers suffice. | Promise 4 | `13_servers_save_no_new_payment`, `14_servers_save_a_payment` |
| Coins move again once the faulty server stops. | protocol.md | `requests_finish_once_the_faults_end`, `every_operation_finishes` |
| Outcomes are true. | wallet.md, minting.md | `taken_coin_is_not_the_payees` and `taken_coin_has_a_rival` (intact), `real_payment_is_not_invalid`, `receive_reports_each_coins_value`, `mint_creates_its_amount_or_loses_to_another` |
| A send pays its amount, and a receive keeps the price or nothing. | amounts.md | `send_pays_its_amount`, `payment_below_the_price_is_refused`, `change_is_the_excess`, `partial_payment_is_refunded`, `intact_wallet_withholds_nothing` |
| A key pays once, and so do its change and refund. | http-api.md, amounts.md, gaps.md | `key_pays_once`, `reused_key_is_refused`, `repeat_keeps_the_first_result` (intact) |
| A transfer between accounts is whole or absent. | accounts.md | `transfer_is_whole_or_absent` and `balance_is_the_sum_of_the_answers` (intact) |
| The history has each operation, and adds up. | wallet.md | `acknowledged_operation_is_in_the_history_once` (intact), `balance_is_the_sum_of_the_history_and_the_coins` |
| An event exists exactly if its change does, and arrives once and in order. | events.md | `latest_event_equals_the_history`, `follower_gets_each_event_once_and_in_order`, `event_id_never_recurs`, `event_has_no_payment` |
| Webhooks are signed, ordered and repeated unchanged. | events.md | `webhook_is_signed`, `webhooks_deliver_the_log_in_order`, `repeated_webhook_has_the_same_events` |
| A failover takes at most 5 s, and no daemon answers from an old state. | hosts.md | `standby_takes_over_within_5_seconds`, `each_daemon_finds_an_acknowledged_send`, `no_daemon_accepts_a_replaced_token` |
| Lost commits begin a gap, and nothing else does. | gaps.md, hosts.md | `lost_commits_begin_a_gap`, `intact_wallet_has_no_gap` |
| A restored wallet offers no coin of a forgotten payment. | gaps.md | `coin_is_in_one_payment` |
| A restore finds every saved coin and no spent one, or fails. | backup.md | `seed_restore_finds_saved_coins`, `seed_restore_drops_spent_coins` |
| A lost or lying relay costs only time. | relays.md | All of the above, and `separate_relays_carried_repairs` |
| Errors have their documented codes, and logs have no secret. | http-api.md, daemon.md | `error_code_is_expected`, `log_has_no_secret`, `no_process_crashes`, `honest_fleet_raises_no_alert` |

`each_fault_happened`, `each_lie_was_sent`, `holders_of_a_saved_coin_were_rolled_back` and `record_is_complete` check the run itself.

## Can it fail?

Every run mutates its own record once for each rule, and fails unless that rule rejects the result. Broken builds of the product also ran, for under a minute of load each:

| Change to the product | Faults | Some of the violations |
|---|---|---|
| A wallet saves on server 0's record alone. | All, with lies | 68 generations with two owners, 18 wrong balances |
| A server's log is not synced. | Power loss of all servers | 3,782 coins without their final owner, 74 returns to an earlier owner |
| A host commits without its replica. | Promotion | 33 acknowledged operations missing from the history, 6 wrong balances |
| A wallet marks no coin as at risk after a recovery. | Wipes | No heal within 90 s, and 886 fractured coins |

No broken build accepted a fix without a quorum, so only a mutated record shows that `13_servers_accept_no_fix` can fail.

## Runs

Each run had the default flags, a random seed, and 6 cores of a shared, busy machine. It took 253 to 271 s with the builds and the check.
Each had all 51 kinds of fault and all 21 kinds of lie, and all 59 rules held and rejected their mutations. Commit 85fd800b has the product of a7b22c52 with renames.

| Commit | Seed | Calls | Faults | Lies | Whole receives | Changes | Refunds | Transfers | Slowest takeover, s | Final heal, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| a7b22c52 | 1207155013 | 86,474 | 241 | 124,304 | 6,179 | 679 | 344 | 703 | 3.0 | 4.5 |
| a7b22c52 | 4106544055 | 87,286 | 260 | 139,719 | 6,011 | 743 | 292 | 653 | 3.0 | 4.1 |
| a7b22c52 | 689436505 | 82,901 | 241 | 146,367 | 5,448 | 628 | 330 | 608 | 3.1 | 3.9 |
| a7b22c52 | 2179133207 | 81,563 | 234 | 158,189 | 6,582 | 790 | 309 | 740 | 3.3 | 5.0 |
| 85fd800b | 769960916 | 84,502 | 236 | 116,665 | 5,577 | 666 | 277 | 645 | 3.4 | 4.7 |

With [two rules tightened](scripts-check.md), the audit passed again at aa0ad624. It did so too at c05a03b1, the last product change, with 83,714 calls, 274 faults and 171,944 lies.

Calls include each attempt, and the final repeat of the keys. The last rollback of each run is not counted, since the end of the faults preceded its evidence.
Thirteen earlier runs, on earlier commits and partly with selected faults, had about 820,000 calls. Their only failed rules were those of missing faults or lies, and the mistakes below.

## Findings

**A wallet without a copy or a gap can withhold a refund.** In one run, 11 of the 255 partly saved all-or-nothing receives of intact wallets ended with `is_withheld`.
Each had an `uncertain` coin. The manual allowed that in one clause, but named only a copy as the cause. It [has been fixed since](bugs/change-and-refund-rule.md). In these runs, `intact_wallet_withholds_nothing` exempted exactly that case.
The five runs above had 3 to 10 such receives each.

**Delays, which no promise bounds.** With only rollbacks, the median `receive` took 33 ms before the lies and 80 ms during them, in one run.
One catch-up of an honest fleet took 17 s, the last 9 of them after the faults of its peers had ended. It was not traced; with only rollbacks, 28 catch-ups took at most 2 s.

### Mistakes of the audit

| First version | What showed it | Now |
|---|---|---|
| A repeated `receive` had to return its change under the same ID. | A restored host finished a pending `receive` again, with the same payment and a new ID. The manual says that lost IDs are never used again. | A restored host must return the same payment, and an intact one also the same ID. |
| A mint could not answer `spent`. | Across a failover, two mints chose the same IDs, and the winner's coins moved on. [Minting](../docs/minting.md) allows that. | The code is allowed, and a new rule requires that another mint saved each such coin. |
| The lying server had a random index, and was rolled back often. | It forged no certificate in one run, because the server with the fewest recoveries coordinates. | It is server 0, and is spared at first. |
| Only `Reply.Append` was hooked for replies. | Fix results got an encoder of their own, and `each_lie_was_sent` failed. | Both are hooked. |
| Two mutations changed a result that had no earlier answer. | Their rules accepted the mutated record. | They select a repeated key. |

## Not checked

- **The age and the number of a fix's tickets.** No public interface shows them. The audit sees only that 13 servers accept no fix and that no owner returns; the simulator and the benchmark's record check the rest.
- **Lies that need foresight.** The lies are random, and colluding wallets, forged signatures and malformed messages are absent. The explorer searches for the rare schedules.
- **Speed and size.** A run has about 11,000 coins, on one machine, with almost no network delay. It says nothing about the full storm.
- **Progress beside the lying server.** Only its end is checked, since the manual allows it to delay coins.
- **A power loss under PostgreSQL.** Its processes are killed, but keep their page cache. An asynchronous replica, `confirm-move`, TLS and a pooler are absent too.
- **The books of restored hosts.** Their coins and keys are checked, but not their balances against the answers, which a restore makes incomplete.
- Go's `wallet.Host` other than through the daemon, package `mobile`, the payment commands, requests without a key, scopes, closed accounts, passphrases, succession, upgrades, damaged disks, event expiry, `server.recovered` events, and the known issues.
