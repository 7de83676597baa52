#!/usr/bin/env bash
# Servers 0 to 11 store wrong ANs for a host's coins, and server 24 loses its disk, so the repair lacks tickets and finds them.
# Expected: the coins return to all 25 servers. CONTROL=1 uses a single wallet instead of a host. Run it from the project's root.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client corrupt_numbers.go
corrupt_servers() {
	local index; sleep 2; stop_servers "$@"
	for index; do ./client fleet/fleet.toml "$(get_server_directory "$index")/data" "injector-$index" "$index" || abort_case "the injector failed"; done
	start_servers "$@"
}
if is_control; then
	create_wallets owner; mint_coins owner 100; prefix=/v1
else
	run_setup wallet init --hosted --dir owner --fleet fleet/fleet.toml; start_daemon owner --mint-key fleet/mint-key.toml; prefix=/wallets/alice/v1
	call_api /v1/wallets --fail -d '{"id":"alice"}' >/dev/null &&
		call_api /v1/wallets/alice/mint --fail -H 'Idempotency-Key: funding' -d '{"amount":100}' >/dev/null || abort_case "the mint failed"
	sleep 2; stop_daemon
fi
corrupt_servers $(seq 0 11)
start_daemon owner; sleep 4
stop_servers 24; rm -rf "$(get_server_directory 24)/data"; start_servers 24
has_last_number() { [ "$(get_coin_state 24 99 | jq .has_an)" = true ]; }
wait_until 60 has_last_number || abort_case "server 24 has no AN of coin 99 after 60 s"
sleep 30
suspect_count=$(call_api "$prefix/balance" | jq .suspect)
call_api "$prefix/check" -X POST >check.json
[ "$(jq .healthy check.json)" = 100 ] ||
	fail "30 s after the repair, $suspect_count coins are suspect, but a check finds $(jq -r '"\(.fractured) fractured, such as \(.coins[50].servers)"' check.json)"
echo "PASS: all 100 coins pass on all 25 servers"
