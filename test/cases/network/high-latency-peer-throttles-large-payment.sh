#!/usr/bin/env bash
# 11 servers are down. The peer links of a 14th have a round trip of 1.1 s, without loss or rate limit; the wallet's links have no delay.
# Expected: a payment of 10,000 coins is saved within 60 s. CONTROL=1 uses a round trip of 0.8 s. It needs root, TUN and its own network namespace.
support_directory=$(realpath "$(dirname "$0")/../support")
export GOMAXPROCS=2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
coin_count=10000 delay_ms=550; is_control && delay_ms=400
go build -o delay_packets "$support_directory/delay_packets.go" || abort_case "delay_packets.go does not build"
create_wallets payer shop; run_setup mint $coin_count --dir payer --key fleet/mint-key.toml --yes --timeout 300s
send_payment payer $coin_count payment.txt; sleep 2; stop_servers $(seq 14 24)
echo "$delay_ms 0 0" >delay.txt; ./delay_packets delay.txt &
wait_until 5 ip link set delay mtu 65535 txqueuelen 10000 up 2>/dev/null || abort_case "no TUN device"
sysctl -qw net.ipv4.conf.{all,delay}.{route_localnet=1,accept_local=1,rp_filter=0} && ip rule add pref 100 lookup local && ip rule del pref 0 &&
	ip route add 127.0.0.1 dev delay src 127.0.0.1 table 7 || abort_case "no policy routing"
# The local ports of server 12's established connections, which are all peer links.
for port in $(ss -Htnp | grep "pid=$(get_server_pid 12)," | awk '{ sub(/.*:/, "", $4); print $4 }' | sort -u); do
	for field in sport dport; do ip rule add pref 10 iif lo ipproto tcp $field "$port" lookup 7 || abort_case "no rule for port $port"; done
done
sleep 4; start_time=$SECONDS
"$lodestone" wallet receive payment.txt --dir shop --timeout 60s --json >receive.json 2>receive.log; exit_code=$?
[ $exit_code = 0 ] || [ $exit_code = 3 ] || abort_case "receive exits $exit_code, expected 0 or 3"
summary="with a round trip of $((2 * delay_ms)) ms to one of 14 servers, receive saved $(jq .saved receive.json) of $coin_count coins in $((SECONDS - start_time)) s"
[ $exit_code = 0 ] || fail "$summary"
echo "PASS: $summary"
