#!/usr/bin/env bash
# lodestone-bench offers 1,000 one-coin payments a second to 25 server processes. After 10 s a route change adds 200 ms to the round trip of the peer
# links of 7 servers, without loss, queue or rate limit. The wallets' links to all 25 servers, and the links among the other 18, stay as they were.
# Expected: 90% of the offered payments are still saved each second. CONTROL=1 adds that delay to 6 servers.
# It needs root, TUN, its own network namespace and 4 idle cores, and runs in the repository's root directory.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
run_setup fleet down --dir fleet
rate=${RATE:-1000} duration=${DURATION:-45} distant_count=7 delay_ms=${DELAY_MS:-100}; is_control && distant_count=6
go build -C "$project_directory" -o "$directory/lodestone-bench" ./cmd/lodestone-bench || abort_case "lodestone-bench does not build"
go build -o delay_packets "$support_directory/delay_packets.go" || abort_case "delay_packets.go does not build"
echo "0 0 0" >delay.txt; ./delay_packets delay.txt &
wait_until 5 ip link set delay mtu 65535 txqueuelen 10000 up 2>/dev/null || abort_case "no TUN device"
sysctl -qw net.ipv4.conf.{all,delay}.{route_localnet=1,accept_local=1,rp_filter=0} && ip rule add pref 100 lookup local && ip rule del pref 0 &&
	ip rule add pref 5 ipproto udp lookup local && ip route add 127.0.0.1 dev delay src 127.0.0.1 table 7 || abort_case "no policy routing"
cat >workload.json <<JSON
{"name": "route-change", "seed": 1, "wallets": 20000, "coins": 200000, "duration_s": $duration, "transfers_per_s": $rate, "coins_per_payment": {"1": 1.0}, "faults": []}
JSON
./lodestone-bench run --workload workload.json --server-niceness 0 --server-threads 1 --dir "$directory" --output-dir logs --report report.json >bench.log 2>&1 & bench_pid=$!
wait_until 120 grep -q 'phase ready took' bench.log || { tail -n 3 bench.log; abort_case "the load has not begun after 120 s"; }
# A server's peer port is 25 below its status port. A peer link has a peer port at one end.
get_peer_port() { echo $(($(sed -n 's|.* status_page=http://[^ ]*:\([0-9]*\).*|\1|p' "logs/server-$1.log" | tail -n 1) - 25)); }
peer_ports=$(for index in $(seq 0 24); do get_peer_port "$index"; done | paste -sd '|')
for index in $(seq $((25 - distant_count)) 24); do
	ss -Htnp state established | grep "$(ss -Htlnp "sport = :$(get_peer_port "$index")" | grep -o 'pid=[0-9]*,' | head -n 1)"
done | awk '{ sub(/.*:/, "", $3); sub(/.*:/, "", $4); print $3, $4; print $4, $3 }' | grep -wE "$peer_ports" | sort -u |
	awk '{ print "rule add pref 10 iif lo ipproto tcp sport", $1, "dport", $2, "lookup 7" }' >rules.txt
link_count=$((distant_count * (25 - distant_count) + distant_count * (distant_count - 1) / 2))
# A link has a connection for each of its three classes.
[ "$(wc -l <rules.txt)" = $((2 * 3 * link_count)) ] && ip -batch rules.txt || abort_case "$(wc -l <rules.txt) rules for $link_count peer links"
sleep 10; echo "$delay_ms 0 0" >delay.txt
wait "$bench_pid"; [ -s report.json ] || { tail -n 3 bench.log; abort_case "no report"; }
# get_mean FIELD FIRST_SECOND LAST_SECOND
get_mean() { jq "[.series[] | select(.at_s >= $2 and .at_s <= $3) | .$1 // empty] | add / length | floor" report.json; }
echo "saved in each second: $(jq -r '[.series[].transfers] | join(" ")' report.json)"
echo "verdict $(jq -r .verdict report.json)"
quiet_rate=$(get_mean transfers 3 8) delayed_rate=$(get_mean transfers 20 $((duration - 2)))
[ "$quiet_rate" -ge $((rate * 90 / 100)) ] || abort_case "this machine saves only $quiet_rate of $rate payments a second without a delay"
summary="with $((2 * delay_ms)) ms more on the peer links of $distant_count servers, $delayed_rate of $rate payments a second are saved at a median of $(get_mean p50_ms 20 $((duration - 2))) ms, against $quiet_rate at $(get_mean p50_ms 3 8) ms before"
[ "$delayed_rate" -ge $((rate * 90 / 100)) ] || fail "$summary"
echo "PASS: $summary"
