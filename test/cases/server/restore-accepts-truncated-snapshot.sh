#!/usr/bin/env bash
# The log file of a snapshot loses its second half, as in an interrupted copy from another machine.
# Expected: `server restore` exits 7 and keeps the server's intact data. CONTROL=1 leaves the snapshot whole.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets owner; mint_coins owner 4000
run_setup wallet repair --dir owner
server_directory=$(get_server_directory 3)
run_setup server snapshot --dir "$server_directory" snapshot
log_path=$(ls snapshot/log-* | tail -n 1)
is_control || truncate --size $(($(stat -c %s "$log_path") / 2)) "$log_path"
stop_servers 3
"$lodestone" server restore --dir "$server_directory" --yes snapshot; exit_code=$?
start_servers 3; wait_for_servers 3
read_metric() { curl -s --noproxy '*' "http://$(get_status_address 3)/metrics" | awk -v name="lodestone_$1" '$1 == name { print $2 }'; }
fractured_count=$(read_metric fractured_coins)
[ "$fractured_count" = 0 ] ||
	fail "server restore exits $exit_code; $fractured_count coins that never changed after the snapshot are fractured, and store_damaged is $(read_metric store_damaged)"
echo "PASS: server restore exits $exit_code, and the server has every AN"
