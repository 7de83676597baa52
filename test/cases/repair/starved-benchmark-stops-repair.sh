#!/usr/bin/env bash
# 100,000 wallets of one lodestone-bench process share three cores with 25 servers, and one server is wiped.
# The repair must not stop: each period of 90 s must repair 5% of the coins, until all are repaired or three periods have passed.
# The control has 10,000 wallets. Run it on three cores.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
run_setup fleet down --dir fleet
go build -C "$project_directory" -o "$directory/lodestone-bench" ./cmd/lodestone-bench || abort_case "lodestone-bench does not build"
wallet_count=100000; is_control && wallet_count=10000
cat >workload.json <<JSON
{"name": "starved", "seed": 1, "wallets": $wallet_count, "coins": $((10 * wallet_count)), "duration_s": 10, "transfers_per_s": 20,
 "coins_per_payment": {"1": 1.0}, "faults": [{"at_s": 4, "kind": "wipe", "servers": [7]}]}
JSON
./lodestone-bench run --workload workload.json --shards 1 --server-niceness 0 --skip-audit --heal-timeout 10m --dir "$directory" --output-dir logs --report report.json >bench.log 2>&1 & bench_pid=$!
stop_bench() { kill "$bench_pid" 2>/dev/null; wait "$bench_pid"; }
wait_until 500 grep -qs 'msg=serving.*incarnations=2' logs/server-7.log || { stop_bench; tail -n 3 bench.log; abort_case "server 7 did not return from its wipe in 500 s"; }
# get_metrics SERVER_INDEX
get_metrics() { curl -s --noproxy '*' --max-time 20 "$(sed -n 's/.* status_page=\([^ ]*\).*/\1/p' "logs/server-$1.log" | tail -n 1)/metrics"; }
get_fractured_count() { get_metrics 7 | awk '$1 == "lodestone_fractured_coins" { printf "%d", $2 }'; }
has_healed() { sleep 1; grep -q 'phase heal took' bench.log; }
for _ in 1 2 3; do
	start_count=$(get_fractured_count)
	wait_until 90 has_healed && { stop_bench; echo "PASS: all coins were repaired"; exit 0; }
	end_count=$(get_fractured_count); echo "fractured coins: $start_count, and $end_count after 90 s"
	[ -n "$start_count" ] && [ -n "$end_count" ] || { stop_bench; abort_case "server 7 gave no metrics"; }
	get_metrics 3 | grep -E '^lodestone_(events_total|requests_total|refusals_total|datagrams_total|subscribers)' | grep -v ' 0$'
	[ $((start_count - end_count)) -ge $((wallet_count / 2)) ] || { stop_bench; fail "$((start_count - end_count)) of $start_count fractured coins were repaired in 90 s"; }
done
stop_bench; echo "PASS: the repair made progress in each period"
