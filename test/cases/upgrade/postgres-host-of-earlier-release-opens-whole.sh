#!/usr/bin/env bash
# A host that v0.5.0 has stored on PostgreSQL, with a pending receive that owes change, is killed beside a standby of this release.
# That standby must have its accounts, keys, tokens and events, begin no gap, and pay the change once. After its SIGTERM,
# v0.5.0 must open the tables again.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"; earlier_binary=$(build_release v0.5.0) || exit 2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/postgres.bash"
# call_account ACCOUNT TOKEN PATH [CURL_FLAG...]
call_account() { daemon_token=$2 call_api "/wallets/$1/v1/$3" "${@:4}"; }
get_code() { call_account "$@" | jq -r '.code // "ok"'; }
create_account() { call_api /v1/wallets -d "{\"id\":\"$1\"}" | jq -er .token; }
send_order() { call_account alice "$alice_token" send -H "Idempotency-Key: $1" -d "{\"amount\":$2}"; }
receive_order() {
	jq -n --arg payment "$payment" '{payment: $payment}' |
		call_account shop "$shop_token" "receive?amount=12&timeout_ms=$1" -H 'Idempotency-Key: sale' -H 'Content-Type: application/json' -d @-
}
list_events() { call_api /v1/event-log | jq -c '.events[]'; }
require_equal() { [ "$2" = "$3" ] || fail "$1 is $2, expected $3"; }

run_setup fleet down --dir fleet; rm -rf fleet; lodestone=$earlier_binary run_setup fleet up --dir fleet
start_database
# The moved account is in lodestone_rows, and the later ones are in lodestone_log.
lodestone=$earlier_binary create_funded_host earlier 1
lodestone=$earlier_binary run_setup wallet move-to-database --dir earlier --database "$database_url"
lodestone=$earlier_binary start_ready_daemon earlier --database "$database_url" --mint-key fleet/mint-key.toml
replaced_token=$(create_account alice) && shop_token=$(create_account shop) && closed_token=$(create_account closed) &&
	alice_token=$(call_api /v1/wallets/alice/token -d '{}' | jq -er .token) &&
	read_token=$(call_api /v1/wallets/alice/token -d '{"scopes":["read"]}' | jq -er .token) &&
	call_api /v1/wallets/closed/close --fail -d '{}' >/dev/null || report_error "the accounts were not created"
call_api /v1/wallets/alice/mint --fail -H 'Idempotency-Key: funding' -d '{"amount":100}' >/dev/null || report_error "the mint failed"
payment=$(send_order order 20 | jq -er .payment) || report_error "the send failed"
lodestone=$earlier_binary run_setup fleet down --dir fleet --server "$(seq -s , 0 11)"
[[ $(receive_order 2000 | tee setup.log | jq -r .code) =~ no_quorum|timeout ]] || report_error "the receive is not pending: $(cat setup.log)"
list_events >events-before.txt; [ -s events-before.txt ] || report_error "the host has no event"

earlier_pid=$daemon_pid
copy_host_directory earlier current; start_daemon current --database "$database_url"
kill -KILL "$earlier_pid"; wait "$earlier_pid" 2>/dev/null
wait_until 60 is_ready || fail "the standby has not taken over: $(tail -n 1 daemon.log)"
require_equal "the gap" "$(call_api /v1/host/gap | jq -c '[.is_open // false, .tokens_suspended // false]')" '[false,false]'
require_equal "the start of the event log" "$(list_events | head -n "$(wc -l <events-before.txt)")" "$(cat events-before.txt)"
require_equal "the answer to the replaced token" "$(get_code alice "$replaced_token" balance)" unauthorized
require_equal "the answer to the closed account" "$(get_code closed "$closed_token" balance)" account_closed
require_equal "the read token's balance" "$(call_account alice "$read_token" balance | jq .owned)" 80
require_equal "the read token's send" "$(get_code alice "$read_token" send -H 'Idempotency-Key: other' -d '{"amount":1}')" insufficient_scope
require_equal "the moved account's balance" "$(call_api /wallets/user-1/v1/balance | jq .owned)" 5
require_equal "the repeated send" "$(send_order order 20 | jq -r '"\(.is_repeat) \(.payment)"')" "true $payment"

lodestone=$earlier_binary run_setup fleet down --dir fleet; run_setup fleet up --dir fleet
change=$(receive_order 60000 | tee result.json | jq -er .change.payment) || fail "the pending receive gives no change: $(cat result.json)"
require_equal "the repeat's change" "$(receive_order 60000 | jq -r .change.payment)" "$change"
require_equal "the saved change" "$(call_account alice "$alice_token" receive -H 'Idempotency-Key: change' -H 'Content-Type: text/plain' -d "$change" | jq .saved)" 8
require_equal "the shop's balance" "$(call_account shop "$shop_token" balance | jq .owned)" 12

stop_daemon
lodestone=$earlier_binary start_daemon current --database "$database_url"
wait_until 60 is_ready || fail "v0.5.0 does not serve the host again: $(tail -n 1 daemon.log)"
require_equal "the balance under v0.5.0" "$(call_account alice "$alice_token" balance | jq .owned)" 88
echo "PASS: the host of v0.5.0 opened whole"
