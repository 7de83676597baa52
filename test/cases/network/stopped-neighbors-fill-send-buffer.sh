#!/usr/bin/env bash
# 6 servers are on the wallet's own network, and their machines are off, so no ARP reply comes. The other 19 serve. strace makes setsockopt
# do nothing, so that the daemon's send buffer has the default size whatever net.core.wmem_max is.
# Expected: of 640 rotations of one coin, 16 at a time, at most 32 take over 0.5 s. CONTROL=1 gives the 6 machines permanent neighbor entries.
support_directory=$(realpath "$(dirname "$0")/../support")
export GOMAXPROCS=2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
coin_count=640
{ ip link add name uplink type veth peer name switch && ip link set uplink up && ip link set switch up &&
	ip address add 192.0.2.1/24 dev uplink; } || abort_case "cannot configure the network namespace"
create_wallets shop; mint_coins shop $coin_count; stop_servers $(seq 19 24)
addresses=($(sed -n "s/^address = '\(.*\)'/\1/p" fleet/fleet.toml))
for index in $(seq 19 24); do
	sed -i "s/'${addresses[index]}'/'192.0.2.$index:7400'/" shop/fleet.toml
	! is_control || ip neighbor add "192.0.2.$index" lladdr "02:00:00:00:00:$index" dev uplink || abort_case "no neighbor entry"
done
traced_binary=$lodestone
run_traced() { exec strace -f -qq --seccomp-bpf -o /dev/null -e trace=setsockopt -e inject=setsockopt:retval=0 "$traced_binary" "$@"; }
lodestone=run_traced start_daemon shop
for ((coin = 0; coin < coin_count; coin++)); do
	printf '%s\n' next "url $daemon_url/v1/rotate" "header \"Authorization: Bearer $daemon_token\"" "header \"Idempotency-Key: $coin\"" \
		"data {\"coins\":[$coin]}" 'noproxy *' fail 'output /dev/null' 'write-out "%{time_total}\n"'
done | tail -n +2 >requests.txt
curl --no-progress-meter --parallel --parallel-max 16 --fail-early --config requests.txt >durations.txt || fail "a rotation failed while 19 servers serve"
is_control || [ "$(awk '/^Udp: [0-9]/ { print $7 }' /proc/net/snmp)" -gt 0 ] || abort_case "no send buffer has overflowed"
slow_count=$(awk '$1 > 0.5' durations.txt | wc -l)
[ "$slow_count" -le 32 ] || fail "$slow_count of $coin_count rotations took over 0.5 s while 19 servers served"
echo "PASS: $slow_count of $coin_count rotations took over 0.5 s"
