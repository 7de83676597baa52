#!/bin/bash
# Server 7 starts with an empty disk behind a link of 200 Mbit/s with a round trip of 20 ms, and is paused for PAUSE_SECONDS in mid-catch-up.
# All 24 peers serve throughout, and no wallet runs. Expected: it serves within half that time after SIGCONT; a whole catch-up takes about 4 s.
# CONTROL=1 pauses it for 1 s. The stall needs a reply that is lost with its connection, so the script makes up to 4 attempts. Needs /dev/net/tun.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn bash "$0"
ip link set lo up || { echo "ERROR: no network namespace"; exit 2; }
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
pause_seconds=${PAUSE_SECONDS:-30} coin_count=2000000
resume_timeout=$((pause_seconds / 2))
is_control && pause_seconds=1
run_setup fleet down --dir fleet; rm -rf fleet
build_client shape_links.go; mv client shape_links; build_client build_tables.go
echo '0 10 0 200000' >links.txt; ./shape_links links.txt &
unshare -n sleep 900 & namespace_pid=$!
has_own_namespace() { [ "$(readlink /proc/$namespace_pid/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; }
in_namespace=(nsenter -t $namespace_pid -n)
wait_until 5 has_own_namespace && wait_until 5 ip link set dev remote netns $namespace_pid 2>/dev/null || abort_case "no TUN devices"
for host in $(seq 10 16) $(seq 18 34); do ip address add "192.0.2.$host/32" dev main; done
ip link set dev main mtu 9000 txqueuelen 10000 up; ip route add 192.0.2.17 dev main
printf '%s\n' 'address add 192.0.2.17/24 dev remote' 'link set dev remote mtu 9000 txqueuelen 10000 up' 'link set lo up' | "${in_namespace[@]}" ip -batch - || abort_case "no address"
run_setup fleet init --dir fleet --hosts "$(seq -s, -f '192.0.2.%g' 10 34)"
./client fleet snapshot $coin_count 0 || abort_case "no tables"
start_servers $(seq 0 6) $(seq 8 24); wait_for_servers $(seq 0 6) $(seq 8 24)
status_address=$(get_status_address 7)
get_remote_route() { "${in_namespace[@]}" curl -sf --noproxy '*' --max-time 2 "http://$status_address/$1"; }
is_remote_ready() { get_remote_route readyz >/dev/null; }
get_progress() { get_remote_route metrics | sed -n 's/^lodestone_catch_up_progress_ratio //p'; }
has_progress() { [[ $(get_progress) =~ ^(0\.[1-9]|1) ]]; }
for attempt in 1 2 3 4; do
	rm -rf fleet/server-07/data
	"${in_namespace[@]}" "$lodestone" server run --dir fleet/server-07 2>>remote.log & server_pid=$!
	wait_until 60 has_progress || abort_case "the catch-up does not start in 60 s"
	kill -STOP $server_pid; sleep "$pause_seconds"; kill -CONT $server_pid; resumed_at=$SECONDS
	if ! wait_until $resume_timeout is_remote_ready; then
		progress=$(get_progress); wait_until $((2 * pause_seconds + 60)) is_remote_ready
		fail "after a pause of $pause_seconds s, server 7 stays at progress $progress and serves only $((SECONDS - resumed_at)) s after SIGCONT (attempt $attempt)"
	fi
	echo "attempt $attempt: server 7 serves $((SECONDS - resumed_at)) s after SIGCONT"
	kill $server_pid; wait $server_pid
done
echo "PASS: server 7 serves within $resume_timeout s after each pause"
