#!/usr/bin/env bash
# 7 servers are down, and the links between the other 18 share RATE_MBIT Mbit/s, without loss or delay. One wallet receives 20,000 coins
# with a timeout of 60 s, and exits. Expected: 10 s later, another wallet can rotate 1 coin within 15 s.
# CONTROL=1 stops 6 servers instead, on the same links. It needs tc with htb and u32.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn bash "$0"
ip link set lo mtu 1500 up || { echo "ERROR: no network namespace"; exit 2; }
export GOMAXPROCS=2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
rate_mbit=${RATE_MBIT:-100} coin_count=${COIN_COUNT:-20000}
get_metric() { curl -s --noproxy '*' --max-time 5 "http://$(get_status_address 0)/metrics" | awk -v name="lodestone_$1" '$1 == name { printf "%d", $2 }'; }
create_wallets payer payee bystander
run_setup mint "$coin_count" --dir payer --key fleet/mint-key.toml --yes --timeout 300s; mint_coins bystander 1
send_payment payer "$coin_count" payment; sleep 2
tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:2 htb rate "${rate_mbit}mbit" quantum 60000 &&
	tc qdisc add dev lo parent 1:2 pfifo limit 1000 || abort_case "no htb qdisc"
for port in $(sed -n "s/^peer_address = '.*:\(.*\)'/\1/p" fleet/fleet.toml); do
	for field in sport dport; do tc filter add dev lo parent 1: protocol ip u32 match ip $field "$port" 0xffff flowid 1:2 || abort_case "no u32 filter"; done
done
stop_servers $(seq "$(is_control && echo 19 || echo 18)" 24); sleep 2
run_setup wallet rotate --dir bystander
initial_count=$(get_metric 'events_total{event="confirm"}') started_at=$SECONDS
"$lodestone" wallet receive payment --dir payee --timeout 60s --json >receive.json 2>receive.log & receive_pid=$!
while kill -0 $receive_pid 2>/dev/null; do
	sleep 5
	echo "$((SECONDS - started_at)) s: server 0 has confirmed $(($(get_metric 'events_total{event="confirm"}') - initial_count)) coins, and queued $(($(get_metric peer_queue_bytes) / 1000000)) MB for its peers"
done
sleep 10
"$lodestone" wallet rotate --dir bystander --timeout 15s; rotate_exit_code=$?
summary="at $rate_mbit Mbit/s the receive saved $(jq .saved receive.json) of $coin_count coins; 10 s after its exit a rotate of 1 coin exits $rotate_exit_code, and server 0 has $(($(get_metric peer_queue_bytes) / 1000000)) MB queued"
[ $rotate_exit_code = 0 ] || fail "$summary"
echo "PASS: $summary"
