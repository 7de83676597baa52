#!/bin/bash
# A hosted wallet's receive, with that wallet's own token, answers 503 in an outage. The administrator then closes the account with allow_coins,
# which finishes the receive. The repeat must report the saved coins, because 410 means that no coin was taken. CONTROL=1 repeats it with api.token.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
create_wallets payer
mint_coins payer 5
send_payment payer 5 payment.txt
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
start_daemon host
wallet_token=$(call_api /v1/wallets -d '{"id":"shop"}' | jq -er .token) || abort_case "the hosted wallet was not created"
is_control && wallet_token=$daemon_token
receive_payment() {
	daemon_token=$wallet_token call_api '/wallets/shop/v1/receive?timeout_ms=1000' -H 'Idempotency-Key: order-1' -H 'Content-Type: text/plain' \
		--data-binary @payment.txt -o response.json -w '%{http_code}'
}
signal_servers STOP $(seq 0 24)
status=$(receive_payment)
signal_servers CONT $(seq 0 24)
[ "$status" = 503 ] || abort_case "the receive answered $status during the outage, expected 503"
call_api /v1/wallets/shop/close -d '{"allow_coins":true}' --fail >/dev/null || abort_case "the account was not closed"
status=$(receive_payment)
echo "repeat: $status $(jq -c 'del(.coins)' response.json)"
taken_count=$("$lodestone" wallet cancel payment.txt --dir payer --yes --json 2>/dev/null | jq .taken)
[[ $status = 410 && $taken_count != 0 ]] && fail "the repeat answered 410 account_closed, but the receive took $taken_count coins from the payer"
echo "PASS: the repeat answered $status, which agrees with the $taken_count coins taken"
