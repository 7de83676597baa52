#!/usr/bin/env bash
# 15 servers stop, so that the other 10 hear no quorum. A host has 20 idle wallets with one coin each.
# Expected: after SETTLE_TIME seconds their polls have backed off: in 25 s, the running servers get at most 6 polls from each
# wallet, three times the usual rate. CONTROL=1 stops 12 servers, which leaves a quorum.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
wallet_count=20 running_count=10 settle_time=${SETTLE_TIME:-40}
is_control && running_count=13
count_polls() {
	for server in $(seq 0 $((running_count - 1))); do curl -s --noproxy '*' "http://$(get_status_address "$server")/metrics"; done |
		awk '$1 == "lodestone_requests_total{operation=\"poll\"}" { sum += $2 } END { print sum + 0 }'
}
create_wallets payer; mint_coins payer $wallet_count
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
for index in $(seq $wallet_count); do
	send_payment payer 1 "payment-$index"
	call_api /v1/wallets --fail -d "{\"id\":\"w$index\"}" >/dev/null &&
		call_api "/wallets/w$index/v1/receive" --fail -H 'Idempotency-Key: deposit' -H 'Content-Type: text/plain' --data-binary "@payment-$index" >/dev/null ||
		abort_case "wallet w$index did not save its coin"
done
stop_servers $(seq $running_count 24); sleep "$settle_time"
initial_count=$(count_polls); sleep 25; poll_count=$(($(count_polls) - initial_count))
result="$wallet_count idle wallets sent $poll_count polls in 25 s to the $running_count running servers, $settle_time s after the others stopped"
[ "$poll_count" -le $((6 * wallet_count)) ] || fail "$result, expected at most $((6 * wallet_count))"
echo "PASS: $result"
