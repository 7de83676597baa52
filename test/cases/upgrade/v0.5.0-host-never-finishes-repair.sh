#!/usr/bin/env bash
# All servers are upgraded from v0.5.0 while a host of v0.5.0 runs, and then one server loses its disk.
# Expected: the host finishes the repair, or is refused with an error that names the wire version. CONTROL=1 upgrades the host too.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release v0.5.0) || { echo "ERROR: cannot build v0.5.0"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
coin_count=2000
get_suspect_count() { call_api /v1/host/balance | jq '.suspect // 0'; }
get_fix_count() { curl -s --noproxy '*' "http://$(get_status_address 3)/metrics" | awk '/^lodestone_fixes_total.*"pass"/ { print $2 + 0 }'; }
has_fixes() { (($(get_fix_count) >= coin_count)); }
has_no_suspect() { [ "$(get_suspect_count)" = 0 ]; }
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host --mint-key fleet/mint-key.toml
call_api /v1/wallets --fail -d '{"id":"alice"}' >/dev/null &&
	call_api /v1/wallets/alice/mint --fail -H 'Idempotency-Key: funding' -d "{\"amount\":$coin_count}" >/dev/null || abort_case "the mint failed"

run_setup fleet down --dir fleet; lodestone=$current_binary; run_setup fleet up --dir fleet
if is_control; then stop_daemon; start_daemon host; fi
# A check answers 200 without an error, so a mint asks.
call_api '/v1/wallets/alice/mint?timeout_ms=5000' -H 'Idempotency-Key: probe' -d '{"amount":1}' >probe.json
if grep -q 'wire version' probe.json; then echo "PASS: the earlier host is refused"; exit; fi
stop_servers 3; rm -rf "$(get_server_directory 3)/data"; start_servers 3
wait_until 60 has_fixes || fail "server 3 has accepted $(get_fix_count) fixes after 60 s, expected $coin_count"
wait_until 60 has_no_suspect ||
	fail "60 s after server 3 had every coin, the host has $(get_suspect_count) suspect coins, and has sent $(get_fix_count) fixes for $coin_count coins"
echo "PASS: the host finished the repair with $(get_fix_count) fixes"
