#!/usr/bin/env bash
# Servers 1, 9 and 17 are down. The round trip between the others rises by 300 ms while a merchant keeps paying, so they ask for admission.
# Expected: a payment of coin 7 is saved about as fast as one of coin 6. CONTROL=1 stops servers 1, 9 and 19 instead. Needs /dev/net/tun.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
run_setup fleet down --dir fleet; rm -rf fleet
build_client delay_packets.go
echo 0 >delay.txt; ./client delay.txt &
wait_until 10 ip address add 192.0.2.1/24 dev delay 2>/dev/null && ip link set dev delay txqueuelen 10000 up || abort_case "no TUN device"
run_setup fleet init --dir fleet --port 7400
sed -i "s/^peer_address = '127.0.0.1/peer_address = '192.0.2.2/" fleet/fleet.toml
running=$(seq 0 24 | grep -vxE "1|9|$(is_control && echo 19 || echo 17)")
for index in $running; do GOMAXPROCS=2 run_server "$index" --fleet fleet/fleet.toml --listen-host 0.0.0.0; done
wait_for_servers $running
create_wallets payer payee-6 payee-7 merchant; mint_coins payer 8; mint_coins merchant 40
for coin in 6 7; do run_setup wallet send --coins $coin --dir payer --out payment-$coin --yes; done
start_daemon merchant
rotate_repeatedly() {
	for ((count = 0; ; count++)); do
		call_api /v1/rotate -H "Idempotency-Key: $1-$count" -H 'Content-Type: application/json' -d "{\"coins\":[$1]}" >>rotate.log 2>&1; sleep 0.05
	done
}
for coin in $(seq 32 47); do rotate_repeatedly "$coin" & done
sleep 2; echo 150 >delay.txt; sleep 4
"$lodestone" wallet receive payment-7 --dir payee-7 --timeout 30s >receive.log 2>&1 & receive_pid=$!
start_time=$SECONDS
run_setup wallet receive payment-6 --dir payee-6 --timeout 30s; first_duration=$((SECONDS - start_time))
[ $first_duration -le 10 ] || abort_case "coin 6 took $first_duration s, expected at most 10"
wait $receive_pid; exit_code=$? duration=$((SECONDS - start_time))
[ $exit_code = 0 ] && [ $duration -le 15 ] ||
	fail "22 servers serve and coin 6 took $first_duration s, but the receive of coin 7 exits $exit_code after $duration s of its timeout of 30 s"
echo "PASS: coin 7 was saved within $duration s"
