#!/usr/bin/env bash
# Six servers are down. A daemon has one payment of 1,280 coins (5 transfers) that only those servers can decide.
# Expected: after 20 s it has backed off, and server 0 gets at most 30 vote requests in 10 s. CONTROL=1 uses 1,024 coins, which fit the undecided window.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/undecidable.bash"
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
coin_count=1280; is_control && coin_count=1024
count_votes() { curl -s --noproxy '*' "http://$(get_status_address 0)/metrics" | sed -n 's/^lodestone_requests_total{operation="vote"} //p'; }
get_cpu_ticks() { awk '{ print $14 + $15 }' "/proc/$daemon_pid/stat"; }
create_wallets payer shop; mint_coins payer $coin_count; send_payment payer $coin_count payment.txt
stop_servers $(seq 19 24); make_undecidable payment.txt; start_daemon shop
call_api '/v1/receive?timeout_ms=1000' -H 'Idempotency-Key: order' -H 'Content-Type: text/plain' --data-binary @payment.txt >/dev/null
sleep 20; first_count=$(count_votes) first_ticks=$(get_cpu_ticks); sleep 10
vote_count=$(($(count_votes) - first_count)) cpu_percent=$((($(get_cpu_ticks) - first_ticks) / 10))
[ "$(call_api /v1/balance | jq .incoming)" = $coin_count ] || abort_case "the coins are not pending"
summary="server 0 got $vote_count vote requests in 10 s, and the daemon used $cpu_percent% of a core"
[ $vote_count -le 30 ] || fail "$summary"
echo "PASS: $summary"
