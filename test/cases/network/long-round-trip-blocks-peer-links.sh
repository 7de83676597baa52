#!/usr/bin/env bash
# The peer links of server 7 have a round trip of 4 s, without loss. It restarts with its disk intact.
# Expected: within 60 s it hears all 24 peers, and then keeps every link for 20 s. CONTROL=1 has a round trip of 1 s.
# It needs root, TUN and its own network namespace.
support_directory=$(realpath "$(dirname "$0")/../support")
export GOMAXPROCS=2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
go build -o delay_packets "$support_directory/delay_packets.go" || abort_case "delay_packets.go does not build"
stop_servers 7
if is_control; then echo "500 0 0"; else echo "2000 0 0"; fi >delay.txt; ./delay_packets delay.txt &
wait_until 5 ip link set delay mtu 65535 txqueuelen 10000 up 2>/dev/null || abort_case "no TUN device"
sysctl -qw net.ipv4.conf.{all,delay}.{route_localnet=1,accept_local=1,rp_filter=0} && ip rule add pref 100 lookup local && ip rule del pref 0 &&
	ip route add 127.0.0.1 dev delay src 127.0.0.1 table 7 || abort_case "no policy routing"
# Server 7's own dials come from a range of ports that no established connection uses.
sysctl -qw net.ipv4.ip_local_port_range="62000 65000" || abort_case "no port range"
for port in $(sed -n "s/^peer_address = '.*:\(.*\)'/\1/p" fleet/fleet.toml); do
	ip rule add pref 10 iif lo sport "$port" dport 62000-65000 lookup 7 && ip rule add pref 10 iif lo dport "$port" sport 62000-65000 lookup 7 ||
		abort_case "no rule for port $port"
done
run_server 7
count_live_peers() { "$lodestone" fleet status --dir fleet --json 2>/dev/null | jq '.servers[7].live_peers'; }
hears_all_peers() { [ "$(count_live_peers)" = 24 ]; }
wait_until 60 hears_all_peers || fail "after 60 s server 7 hears $(count_live_peers) of 24 peers"
is_control || ss -Htni 'sport >= :62000' | grep -q ' rtt:[34][0-9]\{3\}' || abort_case "no connection has a round trip of 4 s"
count_lost_links() { grep -c 'peer disconnected' "$(get_server_directory 7)/server.log"; }
initial_count=$(count_lost_links); sleep 20
[ "$(count_lost_links)" = "$initial_count" ] || fail "server 7 lost $(($(count_lost_links) - initial_count)) links in 20 s"
echo "PASS: server 7 hears 24 peers, and keeps its links"
