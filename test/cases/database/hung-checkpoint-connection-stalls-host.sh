#!/usr/bin/env bash
# docs/hosts.md: if "one connection breaks, or hangs for a lease, the daemon repeats the statement on a new connection".
# The connection of a checkpoint hangs during 2,000 transfers of 100 coins. Expected: none takes 10 s. CONTROL=1 hangs no connection.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/postgres.bash"
start_database
create_funded_host host 40
run_setup wallet move-to-database --dir host --database "$database_url"
python3 "$support_directory/hang_checkpoint_connection.py" 5442 5441 trigger &
start_ready_daemon host --database "${database_url/5441/5442}" --mint-key fleet/mint-key.toml
for index in $(seq 40); do
	call_api "/v1/wallets/user-$index/mint" --fail -H 'Idempotency-Key: coins' -d '{"amount":500,"denomination":1}' >/dev/null || report_error "the mint failed"
done
[ "${CONTROL:-0}" = 1 ] || touch trigger
for index in $(seq 2000); do
	printf '%s\n' next "url = $daemon_url/wallets/user-$((index % 40 + 1))/v1/transfer" "header = \"Authorization: Bearer $daemon_token\"" \
		"header = \"Idempotency-Key: order-$index\"" "data = {\"to\":\"user-$(((index + 20) % 40 + 1))\",\"amount\":100}" 'noproxy = *' \
		'output = /dev/null' 'write-out = "%{time_total} %{http_code}\n"'
done | tail -n +2 >transfers.curl
curl -s --parallel --parallel-max 8 --config transfers.curl >durations.txt 2>setup.log & load_pid=$!
while kill -0 $load_pid 2>/dev/null; do is_ready || echo >>unready.txt; sleep 0.5; done
[ ! -e trigger ] || report_error "no checkpoint has run"
longest_duration=$(sort -n durations.txt | tail -n 1 | cut -d . -f 1)
summary="the longest of $(grep -c ' 200$' durations.txt) successful transfers took $longest_duration s, and /readyz failed $(cat unready.txt 2>/dev/null | wc -l) times"
[ "$longest_duration" -lt 10 ] || fail "$summary"
echo "PASS: $summary"
