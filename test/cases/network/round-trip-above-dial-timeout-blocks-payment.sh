#!/usr/bin/env bash
# cryptonomex/graphene-ui#530, ACINQ/eclair#2093: a congested satellite or 2G link has a round trip of 3.8 s, without loss. A payment of 3 coins works.
# Expected: one of 40 coins, which needs TCP, is saved within --timeout 45s. CONTROL=1 has a round trip of 3 s. It needs root, TUN and its own network namespace.
support_directory=$(realpath "$(dirname "$0")/../support")
export GOMAXPROCS=2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
go build -o delay_packets "$support_directory/delay_packets.go" || abort_case "delay_packets.go does not build"
create_wallets payer payee; mint_coins payer 43; send_payment payer 3 small.txt; send_payment payer 40 large.txt
if is_control; then echo "1500 0 0"; else echo "1900 0 0"; fi >delay.txt; ./delay_packets delay.txt &
wait_until 5 ip link set delay mtu 65535 txqueuelen 10000 up 2>/dev/null || abort_case "no TUN device"
sysctl -qw net.ipv4.conf.{all,delay}.{route_localnet=1,accept_local=1,rp_filter=0} && ip rule add pref 100 lookup local && ip rule del pref 0 &&
	ip route add 127.0.0.1 dev delay src 127.0.0.1 table 7 || abort_case "no policy routing"
for port in $(sed -n "s/^address = '.*:\(.*\)'/\1/p" fleet/fleet.toml); do
	for field in sport dport; do ip rule add pref 10 iif lo $field "$port" lookup 7 || abort_case "no rule for port $port"; done
done
sleep 0.5
run_setup wallet receive small.txt --dir payee --timeout 45s
"$lodestone" wallet receive large.txt --dir payee --timeout 45s >receive.log 2>&1 ||
	fail "3 coins are saved, but the receive of 40 exits $? after 45 s: $(tail -n 1 receive.log)"
echo "PASS: both payments are saved"
