#!/usr/bin/env bash
# Server 0 returns with an empty disk while a host with 20 wallets is paused. 15 servers then stop, and the host continues.
# Expected: after SETTLE_TIME seconds the wallets have backed off: in 20 s, the 10 running servers get at most 6 requests from each.
# CONTROL=1 leaves the disk of server 0 intact.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
wallet_count=20 running_count=10 settle_time=${SETTLE_TIME:-28}
count_requests() {
	for server in $(seq 0 $((running_count - 1))); do curl -s --noproxy '*' "http://$(get_status_address "$server")/metrics"; done |
		awk '$1 ~ /^lodestone_requests_total/ { sum += $2 } END { print sum + 0 }'
}
create_wallets payer; mint_coins payer $wallet_count
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
for index in $(seq $wallet_count); do
	send_payment payer 1 "payment-$index"
	call_api /v1/wallets --fail -d "{\"id\":\"w$index\"}" >/dev/null &&
		call_api "/wallets/w$index/v1/receive" --fail -H 'Idempotency-Key: deposit' -H 'Content-Type: text/plain' --data-binary "@payment-$index" >/dev/null ||
		abort_case "wallet w$index did not save its coin"
done
sleep 2; kill -STOP "$daemon_pid"
stop_servers 0; is_control || rm -r fleet/server-00/data; start_servers 0; wait_for_servers 0
stop_servers $(seq $running_count 24); kill -CONT "$daemon_pid"; sleep "$settle_time"
initial_count=$(count_requests); sleep 20; request_count=$(($(count_requests) - initial_count))
result="$wallet_count wallets sent $request_count requests in 20 s to the $running_count running servers, $settle_time s after the others stopped"
[ "$request_count" -le $((6 * wallet_count)) ] || fail "$result, expected at most $((6 * wallet_count))"
echo "PASS: $result"
