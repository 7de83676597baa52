#!/usr/bin/env bash
# The peer links between MINORITY_COUNT servers and the other servers are down. Every wallet reaches all 25 servers.
# Server 7, in the majority, returns with an empty disk. Expected: 100 running wallets repair their coins on it within
# REPAIR_TIMEOUT seconds, by themselves or on request. CONTROL=1 leaves the peer links up.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn bash "$0"
ip link set lo up || exit 2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
minority_count=${MINORITY_COUNT:-8} repair_timeout=${REPAIR_TIMEOUT:-90} wallet_count=100
first_minority_server=$((25 - minority_count))
report_error() { echo "ERROR: $*"; exit 2; }
run_setup fleet down --dir fleet; rm -rf fleet
# Server N has the address 192.0.2.(N+10). The minority is in a second network namespace.
unshare -n sleep 900 & namespace_pid=$!
has_own_namespace() { [ "$(readlink /proc/$namespace_pid/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; }
in_namespace=(nsenter -t $namespace_pid -n)
wait_until 5 has_own_namespace && ip link add name main type veth peer name remote netns $namespace_pid || report_error "no veth pair"
for server in $(seq 0 24); do
	if [ "$server" -lt $first_minority_server ]; then ip address add "192.0.2.$((server + 10))/24" dev main
	else "${in_namespace[@]}" ip address add "192.0.2.$((server + 10))/24" dev remote; fi
done
ip link set main up; printf '%s\n' 'link set remote up' 'link set lo up' | "${in_namespace[@]}" ip -batch - || report_error "no link"
run_setup fleet init --dir fleet --hosts "$(seq -s, -f '192.0.2.%g' 10 34)"
for server in $(seq $first_minority_server 24); do "${in_namespace[@]}" "$lodestone" server run --dir "fleet/server-$server" 2>>minority.log & done
run_setup fleet up --dir fleet --server "$(seq -s, 0 $((first_minority_server - 1)))"
wait_until 30 "$lodestone" fleet status --dir fleet >/dev/null 2>&1 || report_error "fewer than 25 servers serve after 30 s"
get_fractured_count() { curl -s --noproxy '*' "http://$(get_status_address 7)/metrics" | sed -n 's/^lodestone_fractured_coins //p'; }
is_healed() { [ "$(get_fractured_count)" = 0 ]; }

create_wallets payer; mint_coins payer $wallet_count
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
for index in $(seq $wallet_count); do
	send_payment payer 1 "payment-$index"
	call_api /v1/wallets --fail -d "{\"id\":\"w$index\"}" >/dev/null || report_error "wallet w$index was not created"
	call_api "/wallets/w$index/v1/receive" --fail -H 'Idempotency-Key: deposit' -H 'Content-Type: text/plain' --data-binary "@payment-$index" >/dev/null ||
		report_error "wallet w$index did not save its coin"
done
sleep 10
# Only the peer port, 7401, is blocked between the namespaces.
change_partition() { for direction in sport dport; do "${in_namespace[@]}" ip rule "$1" ipproto tcp $direction 7401 blackhole || report_error "ip rule $1 failed"; done; }
[ "${CONTROL:-0}" = 1 ] || change_partition add
sleep 5
run_setup fleet down --dir fleet --server 7; rm -rf fleet/server-07/data; run_setup fleet up --dir fleet --server 7
start_time=$SECONDS
wait_until "$repair_timeout" is_healed && { echo "PASS: all $wallet_count coins were repaired within $((SECONDS - start_time)) s"; exit 0; }
unrepaired_count=$(get_fractured_count)
for attempt in 1 2; do
	request_pids=()
	for index in $(seq $wallet_count); do call_api "/wallets/w$index/v1/repair" -d '{"timeout_ms":30000}' >"repair-$index.json" & request_pids+=($!); done
	wait "${request_pids[@]}"
	echo "after repair request $attempt of each wallet: $(get_fractured_count) coins are fractured on server 7"
done
requested_count=$(get_fractured_count)
change_partition delete; start_time=$SECONDS
wait_until 60 is_healed; echo "$((SECONDS - start_time)) s after the end of the partition: $(get_fractured_count) coins are fractured"
fail "$unrepaired_count of $wallet_count coins are fractured after $repair_timeout s, and $requested_count after two repair requests," \
	"although $first_minority_server servers serve together and every wallet reaches all 25"
