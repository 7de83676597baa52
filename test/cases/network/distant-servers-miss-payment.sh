#!/usr/bin/env bash
# The wallet has a round trip of 200 ms to 12 servers, and none to the other 13. All 25 run, and no packet is lost. `receive` takes 2,000 coins, and exits with 0.
# Expected: the coins pass on all 25 servers. CONTROL=1 gives all 25 servers that round trip. It needs root, TUN and its own network namespace.
support_directory=$(realpath "$(dirname "$0")/../support")
export GOMAXPROCS=2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
coin_count=${COIN_COUNT:-2000} delay_ms=${DELAY_MS:-100} first_distant=13; is_control && first_distant=0
go build -o delay_packets "$support_directory/delay_packets.go" || abort_case "delay_packets.go does not build"
create_wallets payer shop; mint_coins payer "$coin_count"; run_setup wallet repair --dir payer; send_payment payer "$coin_count" payment.txt
echo "$delay_ms 0 0" >delay.txt; ./delay_packets delay.txt &
wait_until 5 ip link set delay mtu 65535 txqueuelen 10000 up 2>/dev/null || abort_case "no TUN device"
sysctl -qw net.ipv4.conf.{all,delay}.{route_localnet=1,accept_local=1,rp_filter=0} && ip rule add pref 100 lookup local && ip rule del pref 0 &&
	ip route add 127.0.0.1 dev delay src 127.0.0.1 table 7 || abort_case "no policy routing"
for port in $(sed -n "s/^address = '.*:\(.*\)'/\1/p" fleet/fleet.toml | tail -n +$((first_distant + 1))); do
	for selector in {tcp,udp}\ {sport,dport}; do echo "rule add pref 10 iif lo ipproto $selector $port lookup 7"; done
done | ip -batch - || abort_case "no rules for the wallet ports"
sleep 1; run_setup wallet receive payment.txt --dir shop
# The servers learn missed transfers within a few seconds.
sleep 6; "$lodestone" wallet check --dir shop --json >check.json 2>check.log; exit_code=$?
[ $exit_code = 0 ] || [ $exit_code = 5 ] || abort_case "check exits $exit_code, expected 0 or 5"
status=$("$lodestone" fleet status --dir fleet --json | jq -r '"\(.at_risk_coins) coins at risk, with as few as \(.fewest_ans) ANs"')
[ $exit_code = 0 ] || fail "without a fault, $(jq .fractured check.json) of $coin_count received coins are fractured ($(jq -r '[.coins[].servers] | max' check.json)), and fleet status counts $status"
echo "PASS: all $coin_count coins pass on all 25 servers"
