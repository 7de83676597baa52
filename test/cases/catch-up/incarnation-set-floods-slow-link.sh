#!/usr/bin/env bash
# Every server reboots REBOOT_COUNT times. Server 7 then reboots once more, with its intact disk of 10 coins, behind a link of RATE_MBIT Mbit/s.
# Expected: it serves within SERVE_TIMEOUT seconds. CONTROL=1 leaves out the earlier reboots, and keeps the slow link.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn bash "$0"
ip link set lo up || { echo "ERROR: no network namespace"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
rate_mbit=${RATE_MBIT:-8} serve_timeout=${SERVE_TIMEOUT:-90} reboot_count=${REBOOT_COUNT:-14}
[ "${CONTROL:-}" != 1 ] || reboot_count=0
exit_with_error() { echo "ERROR: $*"; exit 2; }
run_setup fleet down --dir fleet; rm -rf fleet
# Server 7 is at 192.0.2.17 in a second network namespace.
unshare -n sleep 1800 & namespace_pid=$!
has_own_namespace() { [ "$(readlink /proc/$namespace_pid/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; }
in_namespace=(nsenter -t $namespace_pid -n)
wait_until 5 has_own_namespace && ip link add name main type veth peer name remote netns $namespace_pid || exit_with_error "no veth pair"
for host in $(seq 10 16) $(seq 18 34); do ip address add "192.0.2.$host/24" dev main; done; ip link set main up
printf '%s\n' 'address add 192.0.2.17/24 dev remote' 'link set remote up' 'link set lo up' | "${in_namespace[@]}" ip -batch - || exit_with_error "no address"
run_setup fleet init --dir fleet --hosts "$(seq -s, -f '192.0.2.%g' 10 34)"
server_pids=()
# reboot_server INDEX kills the process, clears its runtime directory and starts it on the same disk.
reboot_server() {
	local prefix=(); [ "$1" != 7 ] || prefix=("${in_namespace[@]}")
	[ -z "${server_pids[$1]:-}" ] || { kill -9 "${server_pids[$1]}"; wait "${server_pids[$1]}"; } 2>/dev/null
	rm -rf "run-$1"
	GOMAXPROCS=2 "${prefix[@]}" "$lodestone" server run --dir "$(printf fleet/server-%02d "$1")" --runtime-dir "run-$1" 2>"server-$1.log" & server_pids[$1]=$!
}
is_serving() { grep -qs msg=serving "server-$1.log"; }
get_sent_bytes() { awk -F'[: ]+' '/main:/ { sub(/^ +/, ""); print $10 }' /proc/net/dev; }
for _ in $(seq 0 "$reboot_count"); do
	[ ${#server_pids[@]} = 0 ] || { kill -9 "${server_pids[@]}"; wait "${server_pids[@]}"; server_pids=(); } 2>/dev/null
	rm -f server-*.log
	for index in $(seq 0 24); do reboot_server "$index"; done
	for index in $(seq 0 24); do wait_until 120 is_serving "$index" || exit_with_error "server $index does not serve on the fast link"; done
done
create_wallets owner; mint_coins owner 10; sleep 3
tc qdisc add dev main root tbf rate "${rate_mbit}mbit" burst 64kb latency 50ms &&
	"${in_namespace[@]}" tc qdisc add dev remote root tbf rate "${rate_mbit}mbit" burst 64kb latency 50ms || exit_with_error "no tbf qdisc"
initial_bytes=$(get_sent_bytes) started_at=$SECONDS; rm server-7.log; reboot_server 7
wait_until "$serve_timeout" is_serving 7; wait_status=$?
received_kilobytes=$((($(get_sent_bytes) - initial_bytes) / 1000))
tail -n 3 server-7.log
[ $wait_status = 0 ] || fail "after $reboot_count earlier reboots, server 7 does not serve after $serve_timeout s at $rate_mbit Mbit/s; it received $received_kilobytes kB"
echo "PASS: server 7 serves after $((SECONDS - started_at)) s; it received $received_kilobytes kB"
