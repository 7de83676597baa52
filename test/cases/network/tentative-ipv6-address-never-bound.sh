#!/usr/bin/env bash
# n0-computer/iroh#4369, iocage/iocage_legacy#119: a server starts at boot, while duplicate address detection holds its IPv6 address tentative.
# Its name has an A and an AAAA record. Expected: once the address is usable, the server answers there, or it exits or reports the fault.
# CONTROL=1 starts the server after the detection. The script runs in private mount and network namespaces, with a hosts file of its own.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount --net bash "$0"
export GOMAXPROCS=2
{ ip link set lo up && ip address add 192.0.2.0/24 dev lo && ip link add name uplink type veth peer name uplink-peer &&
	ip link set uplink up && ip link set uplink-peer up; } || { echo "ERROR: cannot configure the network namespace"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
run_setup fleet down --dir fleet; rm -r fleet
for index in $(seq 0 24); do
	printf '%s server%d.fleet.test\n' "192.0.2.$((10 + index))" "$index" "2001:db8::$((10 + index))" "$index"
	ip address add "2001:db8::$((10 + index))/64" dev uplink nodad
done >hosts
mount --bind hosts /etc/hosts || abort_case "cannot mount the hosts file"
run_setup fleet init --dir fleet --hosts "$(seq -s, -f 'server%g.fleet.test' 0 24)"; run_setup fleet up --dir fleet
create_wallets phone laptop; mint_coins phone 3; mint_coins laptop 1
# The phone is on an IPv6-only network and the laptop on an IPv4-only one, so their fleet files get those addresses.
for index in $(seq 0 24); do
	sed -i "s/'server$index.fleet.test:/'[2001:db8::$((10 + index))]:/" phone/fleet.toml
	sed -i "s/'server$index.fleet.test:/'192.0.2.$((10 + index)):/" laptop/fleet.toml
done
# As in production, IPv4 datagrams keep arriving. Without any, the server's self-check reports that it receives none.
while true; do "$lodestone" wallet check --dir laptop --timeout 300ms >/dev/null 2>&1; sleep 0.2; done &
is_detection_finished() { [ -z "$(ip -6 address show dev uplink scope global tentative)" ]; }
stop_servers 7
sysctl -qw net.ipv6.conf.uplink.dad_transmits=3 # The default, 1, holds the address for 1 to 2 s; 3 tolerates a slow start.
ip address del 2001:db8::17/64 dev uplink; ip address add 2001:db8::17/64 dev uplink
is_control && wait_until 10 is_detection_finished
run_server 7
wait_until 10 is_detection_finished || abort_case "2001:db8::17 is still tentative after 10 s"
is_bound() { curl -sf --noproxy '*' --max-time 2 -o /dev/null 'http://[2001:db8::17]:7402/readyz'; }
wait_until 20 is_bound
kill -0 "$server_pid" 2>/dev/null || { echo "PASS: the server exited, so its unit restarts it"; exit 0; }
"$lodestone" wallet check --dir phone >check.log 2>&1 && { echo "PASS: the server answers on its IPv6 address"; exit 0; }
"$lodestone" fleet status --dir fleet >status.log 2>&1 || { echo "PASS: fleet status reports the fault"; exit 0; }
fail "20 s after its IPv6 address became usable, server 7 does not answer there ($(grep -om1 '[.?]\{25\}' check.log)), fleet status exits 0," \
	"and $(grep -c '2001:db8::17' fleet/server-07/server.log) log lines name the address"
