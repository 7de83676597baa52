#!/usr/bin/env bash
# dashpay/dash#5926, chainpoint/chainpoint-gateway#25: server 7 is behind a router without hairpin NAT, so only its own machine cannot reach its
# published address. A private hosts file models that. Expected: its status page shows it as serving, and on that machine the first command of
# "Upgrade one server at a time" succeeds. CONTROL=1 lets the machine reach that address. The script runs in private mount and network namespaces.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount --net bash "$0"
export GOMAXPROCS=2
ip link set lo up || { echo "ERROR: cannot configure the network namespace"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"; . "$support_directory/dns.bash"
run_setup fleet up --dir fleet; stop_servers 7
if is_control; then echo '192.0.2.17 server7.fleet.test'; else echo '198.51.100.77 server7.fleet.test'; fi >hosts-of-server-7
machine_command=(unshare --mount sh -c 'mount --bind hosts-of-server-7 /etc/hosts && exec "$@"' sh "$lodestone")
"${machine_command[@]}" server run --dir fleet/server-07 --listen-host 192.0.2.17 2>server.log &
wait_for_servers 7
wait_until 20 "$lodestone" fleet status --dir fleet >/dev/null 2>&1 || abort_case "the other machines do not see 25 serving servers"
own_state=$(curl -s --noproxy '*' http://192.0.2.17:7402/fleet.json | jq -r '.servers[7].state')
"${machine_command[@]}" fleet status --dir fleet/server-07 >status.log 2>&1; status_code=$?
[ "$own_state" = serving ] && [ $status_code = 0 ] ||
	fail "all 25 serve, but the page of server 7 calls it $own_state, and fleet status on its machine exits $status_code: $(tail -n 1 status.log)"
echo "PASS: the server and its machine see it as serving"
