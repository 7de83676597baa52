#!/bin/bash
# On an encrypted host, an export with a passphrase answers 503 in an outage, which leaves the account open. A later export under
# another passphrase must succeed, or at least not call the open account closed. CONTROL=1 leaves out the first export.
case_directory=$(realpath "$(dirname "$0")")
source "$(dirname "$0")/common.bash"
source "$case_directory/daemon.bash"
source "$case_directory/faults.bash"
create_wallets payer
mint_coins payer 5
send_payment payer 5 payment.txt
echo host-passphrase >passphrase.txt
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml --passphrase-file passphrase.txt
start_daemon host --passphrase-file passphrase.txt
wallet_token=$(call_api /v1/wallets -d '{"id":"shop"}' | jq -er .token) || abort_case "the hosted wallet was not created"
export_wallet() { call_api /wallets/shop/v1/backup -d "{\"passphrase\":\"$1\"}" -o response.txt -w '%{http_code}'; }
has_owned_coins() { [ "$(call_api /wallets/shop/v1/balance | jq .owned)" = 5 ]; }
signal_servers STOP $(seq 0 24)
call_api '/wallets/shop/v1/receive?timeout_ms=500' -H 'Idempotency-Key: order-1' -H 'Content-Type: text/plain' --data-binary @payment.txt >/dev/null
first_status=$(is_control || export_wallet first-passphrase)
signal_servers CONT $(seq 0 24)
echo "first export: $first_status"
[ "$first_status" = 200 ] && { echo "PASS: the first export succeeded"; exit 0; }
wait_until 30 has_owned_coins || abort_case "the receive did not finish in 30 s"
status=$(export_wallet second-passphrase)
send_status=$(daemon_token=$wallet_token call_api /wallets/shop/v1/send -H 'Idempotency-Key: send-1' -d '{"count":5}' -o /dev/null -w '%{http_code}')
[ "$status" = 200 ] || fail "the export answered $status $(jq -r .code response.txt), and a later send of that account answered $send_status"
echo "PASS: the export answered 200, and a later send $send_status"
