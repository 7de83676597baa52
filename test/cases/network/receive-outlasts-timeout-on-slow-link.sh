#!/bin/bash
# A wallet behind a link of 1 Mbit/s receives 1,000 coins with --timeout 5s, up to 3 times. Expected: each command ends within 7 s.
# CONTROL=1 drops all packets instead, so that the timeout ends without data in transit. Needs /dev/net/tun.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn bash "$0"
ip link set lo up || { echo "ERROR: no network namespace"; exit 2; }
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
run_setup fleet down --dir fleet; rm -rf fleet
build_client shape_links.go; loss_percent=0; is_control && loss_percent=100
echo "0 20 $loss_percent 1000" >links.txt; ./client links.txt &
unshare -n sleep 300 & namespace_pid=$!
has_own_namespace() { [ "$(readlink /proc/$namespace_pid/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; }
in_namespace=(nsenter -t $namespace_pid -n)
wait_until 5 has_own_namespace && wait_until 5 ip link set dev remote netns $namespace_pid 2>/dev/null || abort_case "no TUN devices"
for host in $(seq 10 34); do ip address add "192.0.2.$host/32" dev main; done
ip link set dev main txqueuelen 10000 up; ip route add 192.0.2.99 dev main
printf '%s\n' 'address add 192.0.2.99/24 dev remote' 'link set dev remote txqueuelen 10000 up' | "${in_namespace[@]}" ip -batch - || abort_case "no address"
run_setup fleet init --dir fleet --hosts "$(seq -s, -f '192.0.2.%g' 10 34)"; run_setup fleet up --dir fleet
create_wallets payer; mint_coins payer 3000
for attempt in 1 2 3; do
	create_wallets "payee-$attempt"; send_payment payer 1000 "payment-$attempt"; started_at_ms=$(date +%s%3N)
	"${in_namespace[@]}" "$lodestone" wallet receive "payment-$attempt" --dir "payee-$attempt" --timeout 5s
	elapsed_ms=$(($(date +%s%3N) - started_at_ms))
	[ $elapsed_ms -le 7000 ] || fail "receive --timeout 5s ends after $elapsed_ms ms"
done
echo "PASS: each receive ends within 7 s, the last after $elapsed_ms ms"
