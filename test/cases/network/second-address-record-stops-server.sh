#!/usr/bin/env bash
# A server's host name has two A records, as during a move, and the first is not an address of this machine.
# Expected: the server binds the address that it has, as its wallet and peer listeners do, and serves.
# CONTROL=1 lists the same two records in the other order. The script runs in private mount and network namespaces, with a hosts file of its own.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount --net bash "$0"
{ ip link set lo up && ip address add 192.0.2.0/24 dev lo && ip link add unused type veth peer name unused-peer && ip link set unused up &&
	ip address add 198.51.100.1/24 dev unused; } || { echo "ERROR: cannot configure the network namespace"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
run_setup fleet down --dir fleet; rm -r fleet
records=$(echo "127.0.0.1 localhost"; for index in $(seq 0 24); do echo "192.0.2.$((10 + index)) server$index.fleet.test"; done)
echo "$records" >hosts; mount --bind hosts /etc/hosts || { echo "ERROR: cannot mount the hosts file"; exit 2; }
run_setup fleet init --dir fleet --hosts "$(seq -s, -f 'server%g.fleet.test' 0 24)"; run_setup fleet up --dir fleet
run_setup fleet down --dir fleet --server 7
other_record="198.51.100.77 server7.fleet.test"
if [ "${CONTROL:-}" = 1 ]; then printf '%s\n' "$records" "$other_record"; else printf '%s\n' "$other_record" "$records"; fi >hosts
"$lodestone" server run --dir fleet/server-07 --fleet fleet/fleet.toml 2>server.log &
wait_until 10 curl -sf --noproxy '*' -o /dev/null http://192.0.2.17:7402/readyz || fail "server 7 does not serve: $(tail -1 server.log)"
echo "PASS: server 7 serves at the address that it has"
