#!/usr/bin/env bash
# One server is down, and the wallet's round trip to the other 24 is 100 ms, without loss. Expected: check and preview of 200 coins with
# a timeout of 1 s report the answers of those 24. CONTROL=1 leaves server 0 running. It needs root, TUN and its own network namespace.
support_directory=$(realpath "$(dirname "$0")/../support")
export GOMAXPROCS=2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
go build -o delay_packets "$support_directory/delay_packets.go" || abort_case "delay_packets.go does not build"
create_wallets payer payee; mint_coins payer 200; send_payment payer 200 payment.txt
is_control || stop_servers 0
echo "50 0 0" >delay.txt; ./delay_packets delay.txt &
wait_until 5 ip link set delay mtu 65535 txqueuelen 10000 up 2>/dev/null || abort_case "no TUN device"
sysctl -qw net.ipv4.conf.{all,delay}.{route_localnet=1,accept_local=1,rp_filter=0} && ip rule add pref 100 lookup local && ip rule del pref 0 &&
	ip route add 127.0.0.1 dev delay src 127.0.0.1 table 7 || abort_case "no policy routing"
for port in $(sed -n "s/^address = '.*:\(.*\)'/\1/p" fleet/fleet.toml); do
	for field in sport dport; do ip rule add pref 10 iif lo $field "$port" lookup 7 || abort_case "no rule for port $port"; done
done
failure_count=0
for _ in 1 2 3; do
	"$lodestone" wallet check --dir payer --timeout 1s --json >check.json 2>check.log; check_code=$?
	"$lodestone" wallet preview payment.txt --dir payee --timeout 1s >preview.log 2>&1; preview_code=$?
	[ $check_code = 3 ] && [ $preview_code = 3 ] && failure_count=$((failure_count + 1))
done
run_setup wallet receive payment.txt --dir payee --timeout 1s
[ $failure_count -lt 3 ] || fail "check and preview exit 3 three times, while receive succeeds with the same timeout: $(jq -r .error check.log)"
echo "PASS: check exits $check_code and preview $preview_code"
