#!/usr/bin/env bash
# Server 7 is stopped while 20,000 coins are minted. It restarts with a matching witness, behind a link of RATE_MBIT Mbit/s. No wallet runs.
# Expected: it learns the coins within LEARN_TIMEOUT seconds, which is 5 times the transfer time of all peers' reports.
# CONTROL=1 leaves the link unlimited.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn bash "$0"
ip link set lo up || { echo "ERROR: no network namespace"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
rate_mbit=${RATE_MBIT:-4} learn_timeout=${LEARN_TIMEOUT:-150} coin_count=20000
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
create_wallets owner; kill $remote_pid; wait $remote_pid
run_setup mint $coin_count --dir owner --key fleet/mint-key.toml --yes --timeout 300s; sleep 5
[ "${CONTROL:-}" = 1 ] || tc qdisc add dev main root tbf rate "${rate_mbit}mbit" burst 64kb latency 50ms || exit_with_error "no tbf qdisc"
get_coin_count() { get_remote_route metrics | sed -n 's/^lodestone_coins //p'; }
has_all_coins() { [ "$(get_coin_count)" = $coin_count ]; }
initial_bytes=$(get_sent_bytes) started_at=$SECONDS; start_remote_server
wait_until "$learn_timeout" has_all_coins; wait_status=$?
received_megabytes=$((($(get_sent_bytes) - initial_bytes) / 1000000))
get_remote_route metrics | grep -E '^lodestone_(fractured_coins|incarnations|peers|state.* 1$)'
[ $wait_status = 0 ] || fail "server 7 knows $(get_coin_count) of $coin_count coins after $learn_timeout s at $rate_mbit Mbit/s; it received $received_megabytes MB"
echo "PASS: server 7 learned all coins in $((SECONDS - started_at)) s; it received $received_megabytes MB"
