#!/bin/bash
# Closes a hosted account with allow_coins while its receive waits for paused servers, then reads the closed account.
# A 4xx status ends the caller's retries, so a 4xx without a result must mean that no coin was taken. CONTROL=1 closes after the receive.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
create_wallets payer
mint_coins payer 5
send_payment payer 5 payment.txt
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
start_daemon host
call_api /v1/wallets -d '{"id":"shop"}' --fail >/dev/null || abort_case "the hosted wallet was not created"
receive_payment() { call_api /wallets/shop/v1/receive -H 'Idempotency-Key: order-1' -H 'Content-Type: text/plain' --data-binary @payment.txt -o "$1" -w '%{http_code}'; }
close_account() { call_api /v1/wallets/shop/close -d '{"allow_coins":true}' --fail >/dev/null || abort_case "the account was not closed"; }
has_incoming_coins() { [ "$(call_api /wallets/shop/v1/balance | jq .incoming)" = 5 ]; }
signal_servers STOP $(seq 0 24)
receive_payment response.json >status.txt & receive_pid=$!
wait_until 5 has_incoming_coins; is_started=$?
sleep 0.3
[ $is_started != 0 ] || is_control || { close_account & close_pid=$!; sleep 0.5; }
signal_servers CONT $(seq 0 24)
[ $is_started = 0 ] || abort_case "the receive stored no transfer in 5 s"
wait $receive_pid ${close_pid:-}
is_control && close_account
status=$(cat status.txt)
echo "receive: $status $(jq -c 'del(.coins)' response.json)"
echo "repeat: $(receive_payment repeat.json) $(cat repeat.json)"
echo "lookup: $(call_api '/wallets/shop/v1/lookup?idempotency_key=order-1')"
sleep 2
"$lodestone" wallet cancel payment.txt --dir payer --yes --json >cancel.json 2>/dev/null
taken_count=$(jq .taken cancel.json)
owned_count=$(call_api /closed-accounts/shop/v1/balance | jq .owned)
[ "$owned_count" = "$taken_count" ] || fail "the payer's cancel finds $taken_count coins taken, but the closed account owns $owned_count"
[[ $status = 4* && $taken_count != 0 && $(jq 'has("result")' response.json) = false ]] &&
	fail "receive answered $status $(jq -r .code response.json) without a result, but took $taken_count coins from the payer"
echo "PASS: receive answered $status, which agrees with the $taken_count coins taken"
