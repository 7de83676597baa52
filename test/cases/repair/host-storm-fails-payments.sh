#!/usr/bin/env bash
# One server is restored from a snapshot that is older than the coins of all ACCOUNT_COUNT accounts of one hosted daemon, while the
# accounts pay each other through HTTP at the open-loop PAYMENT_RATE a second. From the server's start until its last coin is healed,
# no payment may fail, and the p99 must be at most 3 times the quiet p99 plus 50 ms. CONTROL=1 leaves the server running.
# All data is on tmpfs, so that other users of the disk do not affect the latencies.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
export TMPDIR=/dev/shm
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
account_count=${ACCOUNT_COUNT:-40000} payment_rate=${PAYMENT_RATE:-200} heal_timeout_seconds=300 min_load_seconds=8 next_payment_index=0
((account_count >= 1000)) || abort_case "ACCOUNT_COUNT is $account_count, expected at least 1000"

get_milliseconds() { date +%s%3N; }
get_fractured_count() { curl -s --noproxy '*' --max-time 5 "http://$(get_status_address 7)/metrics" | awk '$1 == "lodestone_fractured_coins" { printf "%d", $2 }'; }
is_server_healed() { is_server_ready 7 && [ "$(get_fractured_count)" = 0 ]; }
get_daemon_cpu_ticks() { awk '{ print $14 + $15 }' "/proc/$daemon_pid/stat"; }
# is_daemon_idle succeeds if no coin is suspect and the daemon uses less than half a core for 2 s.
is_daemon_idle() {
	local start_ticks; start_ticks=$(get_daemon_cpu_ticks); sleep 2
	(($(get_daemon_cpu_ticks) - start_ticks < $(getconf CLK_TCK))) && [ "$(call_api /v1/host/balance | jq .suspect)" = 0 ]
}
get_udp_drop_count() { awk '$1 == "Udp:" && $6 ~ /^[0-9]/ { print $6 }' /proc/net/snmp; }
start_load() {
	./client pay "$account_count" "$payment_rate" "$next_payment_index" "$daemon_url" >load.json & load_pid=$! load_start_ms=$(get_milliseconds)
}
# stop_load ends the load after at least min_load_seconds, and sets payment_count, failed_count, p99_ms and error_counts.
stop_load() {
	while (($(get_milliseconds) - load_start_ms < 1000 * min_load_seconds)); do sleep 0.1; done
	kill "$load_pid"; wait "$load_pid" || abort_case "the load generator exits $?: $(cat load.json)"
	read -r payment_count failed_count p99_ms error_counts < <(jq -r '"\(.payment_count) \(.failed_count) \(.p99_ms) \(.error_counts)"' load.json)
	next_payment_index=$((next_payment_index + payment_count))
}

build_client host_storm_fails_payments.go
create_wallets treasury
for ((remaining_count = account_count; remaining_count > 0; remaining_count -= 100000)); do
	run_setup mint $((remaining_count < 100000 ? remaining_count : 100000)) --dir treasury --key fleet/mint-key.toml --yes --timeout 600s
done
echo "minted after $SECONDS s"
run_setup server snapshot --dir "$(get_server_directory 7)" snapshot
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
./client fund "$account_count" || exit 2
echo "funded after $SECONDS s"
start_daemon host
wait_until 300 is_daemon_idle || abort_case "the daemon is not idle 300 s after its start"
echo "the daemon is idle after $SECONDS s"

start_load; stop_load
((failed_count == 0)) || abort_case "$failed_count of $payment_count payments fail before the restore: $error_counts"
quiet_p99_ms=$p99_ms max_p99_ms=$((3 * p99_ms + 50))

if ! is_control; then
	stop_servers 7
	run_setup server restore --dir "$(get_server_directory 7)" snapshot --yes
fi
start_drop_count=$(get_udp_drop_count)
start_load
if ! is_control; then
	start_servers 7
	echo "fractured coins on server 7 after its start: $(get_fractured_count)"
fi
wait_until "$heal_timeout_seconds" is_server_healed || fail "server 7 has $(get_fractured_count) fractured coins after $heal_timeout_seconds s"
heal_ms=$(($(get_milliseconds) - load_start_ms))
stop_load
echo "UDP datagrams dropped at full receive buffers: $(($(get_udp_drop_count) - start_drop_count))"
summary="healed in $((heal_ms / 1000)).$((heal_ms % 1000 / 100)) s; $failed_count of $payment_count payments failed $error_counts; quiet p99 $quiet_p99_ms ms, storm p99 $p99_ms ms"
((failed_count == 0 && p99_ms <= max_p99_ms)) || fail "the repair of $account_count accounts disturbs payments: $summary, expected 0 failed and at most $max_p99_ms ms"
echo "PASS: $summary"
