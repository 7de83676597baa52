#!/usr/bin/env bash
# A copy of the fleet, at another path, rehearses the replacement of server 24, and then the restore of server 3 into an empty data directory.
# That directory is renamed into production before its first start. Expected: production keeps its fleet file and its server 24,
# because a moved directory is refused while the fleet file lacks its succession. CONTROL=1 starts the restored server once in the rehearsal.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
start_all_servers() { local index; for index in $(seq 0 24); do start_server "$index"; done; wait_for_servers $(seq 0 24); }
stop_all_servers() { kill "${server_pids[@]}" 2>/dev/null; wait "${server_pids[@]}" 2>/dev/null; }
create_wallets owner; mint_coins owner 5
run_setup server snapshot --dir fleet/server-03 "$directory/snapshot"

# Production is stopped during the rehearsal, which stands for an isolated network.
stop_all_servers
mkdir rehearsal; cp -a fleet rehearsal/; cd rehearsal
start_all_servers
replace_server 24 "${server_hosts[24]}"
wait_until 20 has_sequence 3 1 || { echo "ERROR: the rehearsal did not enact its succession"; exit 2; }
stop_server 3; rm -rf fleet/server-03/data
run_setup server restore --dir fleet/server-03 --yes "$directory/snapshot"
if [ "${CONTROL:-0}" = 1 ]; then start_server 3; wait_for_servers 3; fi
stop_all_servers; cd ..
start_all_servers

stop_server 3
rm -rf fleet/server-03/data; mv rehearsal/fleet/server-03/data fleet/server-03/data
start_server 3; wait_for_start 3
if has_exited 3; then
	tail -n 1 server-3.log | grep -q 'rehearsal.*delete fleet/server-03/data/adopted-fleet.toml' || fail "server 3 exited without naming a way out"
	rm fleet/server-03/data/adopted-fleet.toml
	start_server 3
fi
wait_for_servers 3
sleep 5
changed_count=$(grep -l '^sequence = 1' fleet/server-*/fleet.toml | wc -l)
is_serving 24 || fail "one restored and renamed data directory retired production's server 24, and rewrote $changed_count fleet files"
[ "$changed_count" = 0 ] || fail "one restored and renamed data directory rewrote $changed_count fleet files"
echo "PASS: production kept its fleet"
