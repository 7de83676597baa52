#!/usr/bin/env bash
# 11 servers are down, and each sync of a 14th takes 1.5 s (strace delays it), so it still reports `serving` and payments are saved.
# Server 0 is wiped. Its 2,000 fractured coins pass on 13 reachable servers.
# Expected: four running wallets repair them within 60 s, twice a ticket's life. CONTROL=1 uses syncs of 0.7 s.
support_directory=$(realpath "$(dirname "$0")/../support")
export GOMAXPROCS=2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
command -v strace >/dev/null || abort_case "strace is missing"
sync_delay=${SYNC_DELAY:-1500ms}; is_control && sync_delay=700ms
get_fractured_count() { curl -s --noproxy '*' --max-time 3 "http://$(get_status_address 0)/metrics" | awk '$1 == "lodestone_fractured_coins" { printf "%d", $2 }'; }
# The merchant's 50 coins change continuously, so that the slow server always syncs. They do not count.
is_repaired() { [ "$(get_fractured_count)" -le 50 ]; }
rotate_coins() {
	for ((key = 0; ; key++)); do
		call_api "/v1/rotate?timeout_ms=5000" -H "Idempotency-Key: $key" -d "{\"coins\":[$((2000 + key % 50))]}" -o /dev/null -w '%{http_code}\n' >>payments.log 2>/dev/null &
		sleep 0.3
	done
}
for owner in owner-{1..4}; do create_wallets "$owner"; mint_coins "$owner" 500; start_daemon "$owner"; done
create_wallets merchant; mint_coins merchant 50; start_daemon merchant; rotate_coins &
strace -f -qq -o /dev/null -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_enter=$sync_delay -p "$(get_server_pid 13)" 2>/dev/null & strace_pid=$!
sleep 5; stop_servers 0 $(seq 14 24); rm -rf fleet/server-00/data; run_server 0 --fleet fleet/fleet.toml; wait_for_servers 0
: >payments.log; start_time=$SECONDS
wait_until 60 is_repaired && { echo "PASS: with syncs of $sync_delay on one issuer, the repair took $((SECONDS - start_time)) s"; exit 0; }
summary="with syncs of $sync_delay on one of 13 issuers, $(get_fractured_count) of 2050 coins are fractured after 60 s, while $(grep -c 200 payments.log) payments were saved"
kill $strace_pid; start_time=$SECONDS
wait_until 60 is_repaired && fail "$summary; the repair ended $((SECONDS - start_time)) s after the syncs became fast"
fail "$summary, and also 60 s after the syncs became fast"
