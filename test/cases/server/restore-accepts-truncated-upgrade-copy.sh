#!/usr/bin/env bash
# The copy of "Upgrade all servers together" is made from a cleanly stopped server. Its log then loses its second half, within a batch.
# Expected: `server restore` exits 7 and keeps the server's intact data, as for a snapshot. CONTROL=1 leaves the copy whole.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets owner; mint_coins owner 4000
run_setup wallet repair --dir owner
server_directory=$(get_server_directory 3)
stop_servers 3
run_setup server restore --dir "$server_directory" --data-dir before-upgrade --yes --ignore-rollback-bound "$server_directory/data"
log_path=$(ls before-upgrade/log-* | tail -n 1)
is_control || truncate --size $(($(stat -c %s "$log_path") / 2)) "$log_path"
"$lodestone" server restore --dir "$server_directory" --yes --ignore-rollback-bound before-upgrade; exit_code=$?
start_servers 3; wait_for_servers 3
fractured_count=$(curl -s --noproxy '*' "http://$(get_status_address 3)/metrics" | awk '$1 == "lodestone_fractured_coins" { print $2 }')
[ "$fractured_count" = 0 ] || fail "server restore exits $exit_code; $fractured_count coins that never changed after the copy are fractured"
echo "PASS: server restore exits $exit_code, and the server has every AN"
