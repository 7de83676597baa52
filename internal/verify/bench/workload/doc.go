// Package workload reads workload files and derives from their seed everything
// that all processes of a run must agree on: keys, wallets, coins and times.
//
// # Fields
//
// A workload is one JSON object. An unknown field is an error, and a missing one is 0.
//
//   - name, seed: A label, and the seed of keys, shuffles, arrivals and draws. Which messages are lost or delayed is
//     not seeded.
//   - wallets, coins: Coins start evenly spread, passing on all 25 servers. Each wallet's IDs cover the whole ID
//     range.
//   - duration_s: Length of the timed load. Faults that end later still run to their end.
//   - transfers_per_s: Ownership changes a second. Payments arrive as a Poisson process, whatever becomes of earlier
//     ones.
//   - coins_per_payment: Map from payment size to probability. The payer's coins are picked at random.
//   - payer_zipf, payee_zipf: Zipf exponents over independent shuffles; 0 is uniform. A party that is offline, crashed
//     or short of coins is redrawn.
//   - payer_funding: Share of the coins that is dealt by payer weight instead of evenly.
//   - respend_fraction: Share of payments that pass on the coins of a payment received in the last 2 s.
//   - double_spend_fraction: Share of payments with a rival. For half, a second payee receives the same offers at
//     once. For the others, 1 to 20 s after the save, a copy of the payer from before the payment tries to repair the
//     coins, and a third wallet then tries to receive them.
//   - offline_wallet_fraction: These wallets go silent at the first restore or wipe, once their current payments end.
//     The top 1% of payees stay online.
//   - network: Each wallet message takes half of rtt_ms plus up to jitter_ms, and is subject to request_loss or
//     reply_loss, and to duplicate. Peer messages take half of rtt_ms.
//   - hosts: The wallets are accounts of this many processes of `lodestone wallet serve`; wallet i is on host i modulo
//     hosts. Every payment is a send and a receive through HTTP. A host is always running, so sleep has no effect, and
//     an offline account only stops trading. Only its datagrams are lost or duplicated.
//   - regions: server_counts deals the servers, in order, to regions. wallet_rtt_ms has a round trip for each region,
//     and peer_rtt_ms a row for each. Both add to network.
//   - sleep: suspended_fraction of the wallets are closed from the start, but never the top 1% of payees. A suspended
//     party reopens for its payment and polls at once. It closes awake_s later, or after the payment if that is later.
//   - nat_timeout_s: A datagram reaches a wallet only if that wallet sent one to its source within this time.
//   - relays: The separate relay processes of each server, up to 8. A relay is in its server's region, and on its
//     side of a partition. Its links to all servers have the delay of peer links.
//   - faults: Each has at_s and kind. Faults may overlap. Servers are numbered 0 to 24.
//
// # Fault kinds
//
//   - restore_snapshot: Kills servers and restarts them on a copy of their data directories from stale_changes changes
//     ago, which is synced and evicted from the page cache. down_s delays the restart, and read_mib_s caps the
//     server's reads from then on.
//   - kill: SIGKILL, which drops unsynced writes, and a restart after duration_s.
//   - reboot: As kill, and the runtime directory is lost.
//   - wipe: As kill, and the data directory is lost.
//   - pause: SIGSTOP for duration_s. Queued messages arrive afterwards.
//   - partition: For duration_s, servers reach only each other and no wallet.
//   - slow_disk: Each sync takes delay_ms longer, for duration_s or for good.
//   - clock_skew: The wall clock is off by skew_s, across restarts, for duration_s or for good.
//   - kill_wallets: Crashes fraction of the online wallets, and reopens them from their synced entries after
//     duration_s. With hosts, it kills that fraction of the hosts, rounded up.
//   - wallets_online: Wakes fraction of the offline or suspended wallets, at once or at rate_per_s. Each stays awake
//     for duration_s, or for good.
//   - kill_relays, pause_relays: SIGKILL or SIGSTOP for fraction of all relays, rounded up, for duration_s or for good.
//     The coins must settle from the start of such a fault.
//
// A server holds its writes in memory until their sync, up to 8 MiB a file, so that SIGKILL drops them. Creating,
// renaming and removing files take effect at once; the simulator and the store's own tests cover the loss of those.
//
// # Generated workloads
//
//   - Network: Round trip 0 or 5 to 250 ms, jitter up to two thirds of that, loss up to 5% each way, duplicates up to
//     2%.
//   - Wallets: At most 60,000, with 2 to 60 coins each. Zipf exponents up to 0.7 for payers and 1.4 for payees. With a
//     restore or wipe, up to 70% may sleep, and some may wake.
//   - Faults: One to four of any kind, which begin between 3 and 7 s and may overlap. At most 6 servers are restored
//     or wiped. Other faults name up to 14 servers, and a reboot up to 25.
//   - Regions: A third have two to five, up to 311 ms apart, and then a network with at most 30 ms of round trip.
//   - Flapping links: A quarter partition up to 11 servers, of one region if there are any, up to six times for 0.2 to
//     1.2 s.
//   - Hosts and phones: One in seven has one or two hosts. One in five suspends 30 to 90% of the wallets, behind NATs.
//   - Second rollback: A quarter of those with a restore or wipe repeat the first, 0.2 to 1.5 s after its end.
//   - Size: Four of five workloads lose up to 40,000 coins, at up to 600 changes a second. The others fracture up to
//     250,000, at up to 2,000.
package workload
