#!/bin/bash
# A host backup holds a pending receive. The receive finishes, its account is closed, and the host is restored with its tokens.db.
# With all servers serving, the repeat of the receive must get a final status. CONTROL=1 takes the backup after the receive has finished.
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
receive_payment() {
	call_api '/wallets/shop/v1/receive?timeout_ms=1000' -H 'Idempotency-Key: order-1' -H 'Content-Type: text/plain' --data-binary @payment.txt -o response.json -w '%{http_code}'
}
has_final_status() { [[ $(receive_payment) != 5* ]]; }
signal_servers STOP $(seq 0 24)
status=$(receive_payment)
is_control || run_setup wallet backup host.backup --dir host
signal_servers CONT $(seq 0 24)
[ "$status" = 503 ] || abort_case "the receive answered $status during the outage, expected 503"
call_api /v1/wallets/shop/close -d '{"allow_coins":true}' --fail >/dev/null || abort_case "the account was not closed"
is_control && run_setup wallet backup host.backup --dir host
stop_daemon
run_setup wallet restore --hosted host.backup --dir restored
cp -p host/*.token host/tokens.db restored
start_daemon restored
wait_until 20 has_final_status || fail "with 25 servers serving, the repeat still answers $(jq -c 'del(.result.coins)' response.json) after 20 s"
echo "PASS: the repeat answered $(jq -c 'del(.coins)' response.json)"
