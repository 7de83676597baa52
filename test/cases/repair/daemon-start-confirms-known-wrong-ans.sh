#!/usr/bin/env bash
# Servers 0 to 12 store wrong ANs. 'wallet check' finds that and stores it, and then 'wallet serve' starts.
# Expected: the daemon repairs the coins. CONTROL=1 wipes server 7 instead. Run it from the project's root.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client corrupt_numbers.go
corrupt_servers() {
	local index; sleep 2; stop_servers "$@"
	for index; do ./client fleet/fleet.toml "$(get_server_directory "$index")/data" "injector-$index" "$index" || abort_case "the injector failed"; done
	start_servers "$@"
}
create_wallets owner; mint_coins owner 200
if is_control; then stop_servers 7; rm -rf "$(get_server_directory 7)/data"; start_servers 7; else corrupt_servers $(seq 0 12); fi
get_suspect_count() { "$lodestone" wallet balance --dir owner --json | jq .suspect; }
"$lodestone" wallet check --dir owner >check.log 2>&1
[ $? = 5 ] && [ "$(get_suspect_count)" = 200 ] || abort_case "the check stored $(get_suspect_count) suspect coins, expected 200"
start_daemon owner; sleep 30; stop_daemon
suspect_count=$(get_suspect_count)
"$lodestone" wallet check --dir owner >check.log 2>&1 ||
	fail "after 30 s of 'wallet serve', $suspect_count of 200 coins are suspect, but a check says: $(tail -n 1 check.log)"
echo "PASS: the daemon repaired all 200 coins"
