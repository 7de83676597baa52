#!/usr/bin/env bash
# While a wallet with COIN_COUNT coins is offline, the disks of WIPED_COUNT servers are replaced, one after another.
# The wallet then runs behind a link of 1 Mbit/s. Expected: it repairs its coins within REPAIR_TIMEOUT seconds.
# CONTROL=1 replaces 12 disks, so that 13 issuers still have the ANs. Needs tc.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn bash "$0"
ip link set lo up || exit 2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
coin_count=${COIN_COUNT:-500} wiped_count=${WIPED_COUNT:-25} repair_timeout=${REPAIR_TIMEOUT:-180}
[ "${CONTROL:-0}" = 1 ] && wiped_count=12
report_error() { echo "ERROR: $*"; exit 2; }
run_setup fleet down --dir fleet; rm -rf fleet
# The servers are at 192.0.2.10 to 192.0.2.34. The wallet is at 198.51.100.2, behind a router with a drop-tail queue of 64 KiB.
unshare -n sleep 3600 & router_pid=$!
unshare -n sleep 3600 & wallet_pid=$!
has_own_namespace() { [ "$(readlink "/proc/$1/ns/net")" != "$(readlink /proc/$$/ns/net)" ]; }
wait_until 5 has_own_namespace $router_pid && wait_until 5 has_own_namespace $wallet_pid || report_error "no network namespace"
in_router=(nsenter -t $router_pid -n) in_wallet=(nsenter -t $wallet_pid -n)
(
	set -e
	ip link add name servers type veth peer name wan netns $router_pid
	ip link add name uplink netns $wallet_pid type veth peer name lan netns $router_pid
	for host in $(seq 10 34); do ip address add "192.0.2.$host/24" dev servers; done
	ip link set servers gso_max_segs 1 up; ip route add 198.51.100.0/24 via 192.0.2.1
	printf '%s\n' 'address add 192.0.2.1/24 dev wan' 'address add 198.51.100.1/24 dev lan' 'link set wan up' 'link set lan up' | "${in_router[@]}" ip -batch -
	printf '%s\n' 'address add 198.51.100.2/24 dev uplink' 'link set uplink gso_max_segs 1 up' 'link set lo up' 'route add default via 198.51.100.1' | "${in_wallet[@]}" ip -batch -
	"${in_router[@]}" sh -c 'echo 1 >/proc/sys/net/ipv4/ip_forward'
	for link in lan wan; do "${in_router[@]}" tc qdisc add dev $link root tbf rate "${LINK_RATE:-1mbit}" burst 4k limit 64k; done
) || report_error "the router was not set up"
run_setup fleet init --dir fleet --hosts "$(seq -s, -f '192.0.2.%g' 10 34)"; run_setup fleet up --dir fleet
get_fractured_count() {
	for server in $(seq 0 24); do curl -s --noproxy '*' "http://$(get_status_address "$server")/metrics"; done |
		awk '$1 == "lodestone_fractured_coins" { sum += $2 } END { print sum }'
}
get_uploaded_mb() { "${in_router[@]}" tc -s qdisc show dev wan | awk '$1 == "Sent" { printf "%.1f", $2 / 1e6 }'; }
create_wallets shop; mint_coins shop "$coin_count"; run_setup wallet repair --dir shop
for server in $(seq 0 $((wiped_count - 1))); do
	run_setup fleet down --dir fleet --server "$server"; rm -rf "fleet/server-$(printf %02d "$server")/data"; run_setup fleet up --dir fleet --server "$server"
done
initial_count=$(get_fractured_count)
[ "$initial_count" = $((coin_count * wiped_count)) ] || report_error "$initial_count ANs are missing, expected $((coin_count * wiped_count))"
"${in_wallet[@]}" "$lodestone" wallet serve --dir shop --listen 127.0.0.1:0 >daemon.log 2>&1 &
start_time=$SECONDS
while sleep 10; fractured_count=$(get_fractured_count); [ "$fractured_count" != 0 ] && [ $((SECONDS - start_time)) -lt "$repair_timeout" ]; do
	echo "$((SECONDS - start_time)) s: $fractured_count of $initial_count ANs are missing; the wallet has uploaded $(get_uploaded_mb) MB"
done
[ "$fractured_count" = 0 ] || fail "$fractured_count of $initial_count ANs are still missing after $((SECONDS - start_time)) s and $(get_uploaded_mb) MB of uploads"
echo "PASS: $initial_count ANs were repaired within $((SECONDS - start_time)) s, with $(get_uploaded_mb) MB of uploads"
