#!/bin/bash
# Server 7 gets a data volume of 4 GB for each 60 million coins, restores a snapshot that predates a transfer of every coin, and starts.
# It must catch up and serve. CONTROL=1 transfers 4% of the coins after the snapshot.
# The volume must hold the table, a copy of one segment and the log of one range, so COIN_COUNT must be at least 250,000.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rm bash "$0"
project_directory=$PWD
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
coin_count=${COIN_COUNT:-1000000} server_directory=fleet/server-07
changed_count=$coin_count
is_control && changed_count=$((coin_count / 25))
build_client build_tables.go
run_setup fleet down --dir fleet; rm -rf fleet; run_setup fleet init --dir fleet
./client fleet snapshot "$coin_count" $changed_count || abort_case "no tables"
start_servers $(seq 0 6) $(seq 8 24); wait_for_servers $(seq 0 6) $(seq 8 24)
mkdir volume && mount -t tmpfs -o "size=${VOLUME_BYTES:-$((coin_count * 4000 / 60))},mode=700" tmpfs volume || abort_case "no tmpfs"
trap 'jobs -p | xargs -r kill 2>/dev/null; wait; "$lodestone" fleet down --dir "$directory/fleet" >/dev/null 2>&1; cd /; umount -l "$directory/volume"; rm -rf "$directory"' EXIT
"$lodestone" server restore --dir $server_directory --data-dir volume/data --yes snapshot; echo "restore exits $?"
for attempt in 1 2; do
	run_server 7 --data-dir volume/data
	is_finished() { is_server_ready 7 || ! kill -0 $server_pid 2>/dev/null; }
	wait_until 30 is_finished; sleep 2
	ls -l volume/data; tail -n 3 $server_directory/server.log | cut -c 1-250
	is_server_ready 7 && break
done
is_server_ready 7 || fail "server 7 does not serve after two starts: $(grep -o 'no space left.*' $server_directory/server.log | tail -n 1)"
adopted_count=$(curl -s --noproxy '*' "http://$(get_status_address 7)/metrics" | awk '$1 == "lodestone_fractured_coins" { printf "%d", $2 }')
[ "$attempt" = 1 ] && [ "$adopted_count" = $changed_count ] || fail "server 7 serves at start $attempt with $adopted_count of $changed_count changed coins"
echo "PASS: server 7 serves, after $(grep -c 'checkpoint written' $server_directory/server.log) checkpoints"
