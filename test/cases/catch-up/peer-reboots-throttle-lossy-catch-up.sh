#!/bin/bash
# Server 7 starts with an empty disk behind a link with a round trip of 150 ms and 1% loss, without a rate limit. Server 20 reboots every 40 s, with its
# disk intact, which is longer than a range takes. No wallet runs. Expected: server 7 has 2 million coins and serves within 240 s.
# CONTROL=1 leaves out the reboots. Needs /dev/net/tun.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn bash "$0"
ip link set lo up || { echo "ERROR: no network namespace"; exit 2; }
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
coin_count=${COIN_COUNT:-2000000} reboot_interval=${REBOOT_INTERVAL:-40} catch_up_timeout=${CATCH_UP_TIMEOUT:-240} reboot_delay=${REBOOT_DELAY:-30}
run_setup fleet down --dir fleet; rm -rf fleet
build_client shape_links.go; mv client shape_links; build_client build_tables.go
echo "0 ${DELAY_MS:-75} ${LOSS_PERCENT:-1} ${RATE_KBIT:-0}" >links.txt; ./shape_links links.txt &
unshare -n sleep 900 & namespace_pid=$!
has_own_namespace() { [ "$(readlink /proc/$namespace_pid/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; }
in_namespace=(nsenter -t $namespace_pid -n)
wait_until 5 has_own_namespace && wait_until 5 ip link set dev remote netns $namespace_pid 2>/dev/null || abort_case "no TUN devices"
for host in $(seq 10 16) $(seq 18 34); do ip address add "192.0.2.$host/32" dev main; done
ip link set dev main txqueuelen 10000 up; ip route add 192.0.2.17 dev main
printf '%s\n' 'address add 192.0.2.17/24 dev remote' 'link set dev remote txqueuelen 10000 up' 'link set lo up' | "${in_namespace[@]}" ip -batch - || abort_case "no address"
run_setup fleet init --dir fleet --hosts "$(seq -s, -f '192.0.2.%g' 10 34)"
./client fleet snapshot $coin_count 0 || abort_case "no tables"
start_servers $(seq 0 6) $(seq 8 19) $(seq 21 24); run_server 20; wait_for_servers $(seq 0 6) $(seq 8 24)
status_address=$(get_status_address 7)
get_remote_route() { "${in_namespace[@]}" curl -sf --noproxy '*' --max-time 2 "http://$status_address/$1"; }
is_remote_ready() { get_remote_route readyz >/dev/null; }
get_progress() { get_remote_route metrics | sed -n 's/^lodestone_catch_up_progress_ratio //p' | cut -c 1-5; }
get_received_megabytes() { "${in_namespace[@]}" awk -F'[: ]+' '/remote:/ { sub(/^ +/, ""); print int($2 / 1e6) }' /proc/$namespace_pid/net/dev; }
"${in_namespace[@]}" "$lodestone" server run --dir fleet/server-07 2>>remote.log &
started_at=$SECONDS
until wait_until $reboot_interval is_remote_ready; do
	elapsed_seconds=$((SECONDS - started_at)); echo "$elapsed_seconds s: progress $(get_progress), $(get_received_megabytes) MB"
	[ $elapsed_seconds -lt $catch_up_timeout ] || fail "server 7 has progress $(get_progress) after $elapsed_seconds s, and has received $(get_received_megabytes) MB for a table of $((coin_count * 28 / 1000000)) MB"
	is_control || [ $elapsed_seconds -lt $reboot_delay ] || { kill $server_pid; wait $server_pid; run_server 20 --runtime-dir "$directory/boot-$SECONDS"; }
done
echo "PASS: server 7 serves after $((SECONDS - started_at)) s, and has received $(get_received_megabytes) MB"
