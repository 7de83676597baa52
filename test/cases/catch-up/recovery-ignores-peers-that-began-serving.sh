#!/usr/bin/env bash
# Servers 0 to 11 serve. Servers 19 to 24 boot, and wait for a 13th. Server 24 is paused while server 12 runs for a moment, so
# 19 to 23 recover. Expected: server 24, which then reaches 17 serving peers, recovers too. CONTROL=1 boots it after the others serve.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
# An empty runtime directory is what a reboot leaves.
boot_server() { run_server "$1" --runtime-dir "$(mktemp -d -p .)"; }
get_serving_peer_count() {
	curl -s --noproxy '*' "http://$(get_status_address 24)/metrics" | awk '$1 == "lodestone_peers{condition=\"serving\"}" { print $2 }'
}
create_wallets owner; mint_coins owner 10
stop_servers $(seq 12 24)
for index in $(seq 19 23); do boot_server "$index"; done
is_control || { boot_server 24; sleep 3; kill -STOP "$server_pid"; }
start_servers 12; wait_for_servers $(seq 19 23); stop_servers 12
if is_control; then boot_server 24; else kill -CONT "$server_pid"; fi
if ! wait_until "${RECOVERY_TIMEOUT:-30}" is_server_ready 24; then
	grep 'recovery waits' "$(get_server_directory 24)/server.log" | tail -n 1
	fail "server 24 hears $(get_serving_peer_count) serving peers, and does not serve after ${RECOVERY_TIMEOUT:-30} s"
fi
echo "PASS: server 24 recovered from 17 serving peers"
