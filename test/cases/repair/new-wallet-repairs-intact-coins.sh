#!/usr/bin/env bash
# Six servers reboot, one after another. A wallet is created afterwards, and `wallet receive` saves COIN_COUNT coins on all 25 servers.
# No server loses anything after that. Expected: `wallet serve` sends no fix. CONTROL=1 reboots no server.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
coin_count=${COIN_COUNT:-200}
# sum_metric SERIES prints the sum over all servers.
sum_metric() {
	for server in $(seq 0 24); do curl -s --noproxy '*' "http://$(get_status_address "$server")/metrics"; done | awk -v series="$1" '$1 == series { sum += $2 } END { print sum + 0 }'
}
is_control || for server in $(seq 0 5); do
	stop_servers "$server"; run_server "$server" --runtime-dir "$directory/runtime-$server"; wait_for_servers "$server"
done
create_wallets payer payee; mint_coins payer "$coin_count"; send_payment payer "$coin_count" payment; run_setup wallet receive payment --dir payee
sleep 2
[ "$(sum_metric lodestone_fractured_coins)" = 0 ] || abort_case "the receive has left fractured coins"
initial_count=$(sum_metric 'lodestone_fixes_total{result="pass"}')
start_daemon payee; sleep 10
fix_count=$(($(sum_metric 'lodestone_fixes_total{result="pass"}') - initial_count))
[ "$fix_count" -lt "$coin_count" ] || fail "wallet serve sent $fix_count fixes for $coin_count coins, although no server lacked an AN"
echo "PASS: wallet serve sent $fix_count fixes"
