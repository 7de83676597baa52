#!/usr/bin/env bash
# A copy of the fleet rehearses the replacement of server 24. One production server then starts on its copy's data directory.
# Expected: production keeps its fleet file and its server 24. That server discards the foreign data, at the latest
# after its operator has deleted the file that its refusal to start names.
# CONTROL=1 leaves the succession out of the rehearsal.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
start_all_servers() { local index; for index in $(seq 0 24); do start_server "$index"; done; wait_for_servers $(seq 0 24); }
stop_all_servers() { kill "${server_pids[@]}" 2>/dev/null; wait "${server_pids[@]}" 2>/dev/null; }
create_wallets owner; mint_coins owner 5

# Production is stopped during the rehearsal, which stands for an isolated network.
stop_all_servers
mkdir rehearsal; cp -a fleet rehearsal/; cd rehearsal
start_all_servers
if [ "${CONTROL:-0}" != 1 ]; then
	replace_server 24 "${server_hosts[24]}"
	wait_until 20 has_sequence 3 1 || { echo "ERROR: the rehearsal did not enact its succession"; exit 2; }
fi
stop_all_servers; cd ..
start_all_servers

stop_server 3
rm -rf fleet/server-03/data; cp -a rehearsal/fleet/server-03/data fleet/server-03/data
start_server 3; wait_for_start 3
if has_exited 3; then
	tail -n 1 server-3.log | grep 'rehearsal.*delete fleet/server-03/data/adopted-fleet.toml' || fail "server 3 exited without naming a way out"
	rm fleet/server-03/data/adopted-fleet.toml
	start_server 3
fi
wait_for_servers 3
sleep 5
echo "server 3: $(fetch_route 3 /metrics | grep '^lodestone_discarded_disk' | tr '\n' ' ')"
changed_count=$(grep -l '^sequence = 1' fleet/server-*/fleet.toml | wc -l)
is_serving 24 || { tail -n 1 server-24.log; fail "one foreign data directory retired production's server 24, and rewrote $changed_count fleet files"; }
[ "$changed_count" = 0 ] || fail "one foreign data directory rewrote $changed_count fleet files"
echo "PASS: production kept its fleet"
