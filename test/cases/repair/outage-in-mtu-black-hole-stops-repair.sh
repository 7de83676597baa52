#!/usr/bin/env bash
# A running wallet's path has a round trip of 2 * DELAY_MS, silently drops datagrams above MTU bytes, and carries TCP.
# Server 7 returns with an empty disk. During the repair, the wallet's TCP connections are refused for OUTAGE_SECONDS.
# OUTAGE=all drops all of its packets instead, after which the transport's own fallback ends the stall in most runs.
# Expected: the wallet repairs its coins within REPAIR_TIMEOUT seconds of the outage's end.
# CONTROL=1 has no outage. Needs root, nft, TUN and its own network namespace.
support_directory=$(realpath "$(dirname "$0")/../support")
export GOMAXPROCS=2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
coin_count=${COIN_COUNT:-8} mtu=${MTU:-576} delay_ms=${DELAY_MS:-50} outage_seconds=${OUTAGE_SECONDS:-45} repair_timeout=${REPAIR_TIMEOUT:-120}
is_control && outage_seconds=0
get_metric() { curl -s --noproxy '*' "http://$(get_status_address "$1")/metrics" | sed -n "s/^lodestone_$2 //p"; }
is_healed() { [ "$(get_metric 7 fractured_coins)" = 0 ]; }
has_dropped_datagram() { nft list counter inet path oversized | grep -q 'packets [1-9]'; }
go build -o delay_packets "$support_directory/delay_packets.go" || abort_case "delay_packets.go does not build"
create_wallets payer shop; mint_coins payer "$coin_count"; send_payment payer "$coin_count" payment
run_setup wallet receive payment --dir shop
ports=$(sed -n "s/^address = '.*:\(.*\)'/\1/p" fleet/fleet.toml) port_set="{ $(echo $ports | tr ' ' ,) }"
outage_rules="tcp dport $port_set reject with tcp reset;"
[ "${OUTAGE:-tcp}" = all ] && outage_rules="th sport $port_set drop; th dport $port_set drop;"
echo "$delay_ms 0 0" >delay.txt; ./delay_packets delay.txt &
wait_until 5 ip link set delay mtu 65535 txqueuelen 10000 up 2>/dev/null || abort_case "no TUN device"
sysctl -qw net.ipv4.conf.{all,delay}.{route_localnet=1,accept_local=1,rp_filter=0} && ip rule add pref 100 lookup local && ip rule del pref 0 &&
	ip route add 127.0.0.1 dev delay src 127.0.0.1 table 7 || abort_case "no policy routing"
for port in $ports; do
	for selector in {tcp,udp}\ {sport,dport}; do echo "rule add pref 10 iif lo ipproto $selector $port lookup 7"; done
done | ip -batch - || abort_case "no rules for the wallet ports"
start_daemon shop; sleep 3
nft -f - <<<"table inet path { counter oversized {}; chain input { type filter hook input priority 0; meta l4proto udp meta length > $mtu counter name oversized drop; }; }" ||
	abort_case "nft failed"
stop_servers 7; rm -r "$(get_server_directory 7)/data"; run_server 7
deadline=$((SECONDS + 60)); until has_dropped_datagram; do [ $SECONDS -lt $deadline ] || abort_case "no datagram exceeds $mtu bytes"; done
if [ "$outage_seconds" != 0 ]; then
	nft -f - <<<"table inet outage { chain input { type filter hook input priority 0; $outage_rules }; }" || abort_case "nft failed"
	sleep "$outage_seconds"; is_healed && abort_case "the repair finished before the outage"
	nft delete table inet outage
fi
wait_for_servers 7; started_at=$SECONDS
wait_until "$repair_timeout" is_healed && { echo "PASS: the wallet has repaired the $coin_count coins in $((SECONDS - started_at)) s"; exit 0; }
fractured_count=$(get_metric 7 fractured_coins)
stop_daemon; start_daemon shop; started_at=$SECONDS; wait_until 60 is_healed
fail "$fractured_count of $coin_count coins are fractured $repair_timeout s after the outage; $((SECONDS - started_at)) s after a restart of the wallet, $(get_metric 7 fractured_coins) are"
