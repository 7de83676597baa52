#!/usr/bin/env bash
# Server 7 returns with an empty disk behind a link of RATE_MBIT Mbit/s. All 24 peers serve, and no wallet runs.
# Expected: it serves within CATCH_UP_TIMEOUT seconds, which is over 20 times the transfer time of the table.
# CONTROL=1 leaves the link unlimited.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn bash "$0"
ip link set lo up || { echo "ERROR: no network namespace"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
rate_mbit=${RATE_MBIT:-8} catch_up_timeout=${CATCH_UP_TIMEOUT:-150} mint_count=2 coins_per_mint=100000
exit_with_error() { echo "ERROR: $*"; exit 2; }
run_setup fleet down --dir fleet; rm -rf fleet
# Server 7 is at 192.0.2.17 in a second network namespace.
unshare -n sleep 1800 & namespace_pid=$!
has_own_namespace() { [ "$(readlink /proc/$namespace_pid/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; }
in_namespace=(nsenter -t $namespace_pid -n)
wait_until 5 has_own_namespace && ip link add name main type veth peer name remote netns $namespace_pid || exit_with_error "no veth pair"
for host in 1 $(seq 10 16) $(seq 18 34); do ip address add "192.0.2.$host/24" dev main; done; ip link set main up
printf '%s\n' 'address add 192.0.2.17/24 dev remote' 'link set remote up' 'link set lo up' | "${in_namespace[@]}" ip -batch - || exit_with_error "no address"
run_setup fleet init --dir fleet --hosts "$(seq -s, -f '192.0.2.%g' 10 34)"
start_remote_server() { "${in_namespace[@]}" "$lodestone" server run --dir fleet/server-07 2>>remote.log & remote_pid=$!; }
get_remote_route() { "${in_namespace[@]}" curl -sf --noproxy '*' --max-time 5 "http://$(get_status_address 7)/$1"; }
is_remote_ready() { get_remote_route readyz >/dev/null; }
get_sent_bytes() { awk -F'[: ]+' '/main:/ { sub(/^ +/, ""); print $10 }' /proc/net/dev; }
start_remote_server; run_setup fleet up --dir fleet --server "$(seq -s, 0 6),$(seq -s, 8 24)"
wait_until 30 is_remote_ready || exit_with_error "server 7 did not start"
create_wallets owner
for index in $(seq $mint_count); do run_setup mint $coins_per_mint --dir owner --key fleet/mint-key.toml --yes --timeout 600s --idempotency-key "mint-$index"; done
has_no_open_votes() { [ "$(curl -s --noproxy '*' "http://$(get_status_address 0)/metrics" | sed -n 's/^lodestone_open_votes //p')" = 0 ]; }
wait_until 120 has_no_open_votes || exit_with_error "votes are still open"
sleep 5; kill $remote_pid; wait $remote_pid; rm -rf fleet/server-07/data
[ "${CONTROL:-}" = 1 ] || tc qdisc add dev main root tbf rate "${rate_mbit}mbit" burst 64kb latency 50ms || exit_with_error "no tbf qdisc"
initial_bytes=$(get_sent_bytes) started_at=$SECONDS; start_remote_server
wait_until "$catch_up_timeout" is_remote_ready; wait_status=$?
received_megabytes=$((($(get_sent_bytes) - initial_bytes) / 1000000))
get_remote_route metrics | grep -E '^lodestone_(catch_up_progress_ratio|coins|peers)'
[ $wait_status = 0 ] || fail "server 7 does not serve after $catch_up_timeout s at $rate_mbit Mbit/s; it received $received_megabytes MB for a table of 6 MB"
echo "PASS: server 7 serves after $((SECONDS - started_at)) s; it received $received_megabytes MB"
