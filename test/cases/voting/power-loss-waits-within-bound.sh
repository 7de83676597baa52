#!/usr/bin/env bash
# Servers 14 to 24 are down while servers 0 to 6 reboot one at a time. Then the other 14 lose power.
# Servers 0 to 5 stay down, servers 6 and 7 start on their snapshots, and 8 to 24 on their intact disks.
# That is 19 servers, 2 rollbacks and no foreign disk. Expected: all 19 serve. CONTROL=1 leaves out the 7 reboots.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
get_server_directory() { printf 'fleet/server-%02d' "$1"; }
is_ready() { curl -sf --noproxy '*' --max-time 5 "http://$(get_status_address "$1")/readyz" >/dev/null; }
are_ready() { for server; do is_ready "$server" || return 1; done; }
# An empty runtime directory is what a reboot leaves.
boot_servers() {
	for server; do
		"$lodestone" server run --dir "$(get_server_directory "$server")" --runtime-dir "$(mktemp -d -p .)" 2>>"server-$server.log" &
	done
}
create_wallets payer payee; mint_coins payer 10; send_payment payer 1 payment
for server in 6 7; do run_setup server snapshot --dir "$(get_server_directory $server)" "snapshot-$server"; done
run_setup fleet down --dir fleet --server "$(seq -s, 14 24)"
if [ "${CONTROL:-}" != 1 ]; then
	for index in $(seq 0 6); do
		run_setup fleet down --dir fleet --server "$index"; boot_servers "$index"
		wait_until 60 is_ready "$index" || { echo "ERROR: server $index did not recover from 13 serving peers"; exit 2; }
		sleep 1
	done
fi
run_setup fleet down --dir fleet; wait; jobs >/dev/null
for server in 6 7; do rm -rf "$(get_server_directory $server)/data"; cp -r "snapshot-$server" "$(get_server_directory $server)/data"; done
boot_servers $(seq 6 24)
if ! wait_until 90 are_ready $(seq 6 24); then
	echo "warnings and errors logged: $(cat server-*.log | grep -c 'level=\(WARN\|ERROR\)')"
	serving_count=0; for server in $(seq 6 24); do is_ready "$server" && serving_count=$((serving_count + 1)); done
	boot_servers 0; wait_until 30 are_ready $(seq 6 24) && echo "all serve once server 0 runs too"
	fail "19 servers run, 2 of them on a snapshot, but $serving_count serve after 90 s"
fi
"$lodestone" wallet receive payment --dir payee --timeout 30s || fail "19 servers serve, but the payment cannot be claimed"
echo "PASS: 19 servers serve"
