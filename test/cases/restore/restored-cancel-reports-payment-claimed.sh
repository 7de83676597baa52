#!/bin/bash
# A backup holds a cancel that an outage left pending. The cancel then takes the payment back, and its coins pay someone else.
# The restored history must call that payment taken back or uncertain, not claimed: its payee never got a coin.
# It tests a host (`restore --hosted`, `serve`) and a wallet (an interrupted `restore`, `resume`). CONTROL=1 makes the backups before the cancels.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
create_wallets payer other
mint_coins payer 6
send_payment payer 3 funding.txt
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
call_setup() { call_api "$@" --fail-with-body >reply.json || abort_case "$1 failed: $(cat reply.json)"; }
write_backups() { run_setup wallet backup host.backup --dir host; run_setup wallet backup payer.backup --dir payer; }
start_daemon host
call_setup /v1/wallets -d '{"id":"alice"}'
call_setup /wallets/alice/v1/receive -H 'Idempotency-Key: funding' -H 'Content-Type: text/plain' --data-binary @funding.txt
call_setup /wallets/alice/v1/send -H 'Idempotency-Key: invoice-1' -d '{"count":3}'
cancel_body="{\"payment_id\":$(jq .id reply.json)}"
run_setup wallet send 3 --dir payer --out first.txt --idempotency-key invoice-1 --yes

is_control && write_backups
signal_servers STOP $(seq 0 24)
call_api '/wallets/alice/v1/cancel?timeout_ms=300' -H 'Idempotency-Key: cancel-1' -d "$cancel_body" >reply.json
"$lodestone" wallet cancel first.txt --dir payer --yes --timeout 300ms >/dev/null 2>&1; exit_code=$?
is_control || write_backups
signal_servers CONT $(seq 0 24)
[ "$(jq -r .code reply.json) $exit_code" = "no_quorum 3" ] || abort_case "the cancels did not stay pending during the outage"

call_setup /wallets/alice/v1/cancel -H 'Idempotency-Key: cancel-1' -d "$cancel_body"
call_setup /wallets/alice/v1/send -H 'Idempotency-Key: invoice-2' -d '{"count":3}'
run_setup wallet receive reply.json --dir other
stop_daemon
run_setup wallet cancel first.txt --dir payer --yes
send_payment payer 3 second.txt
run_setup wallet receive second.txt --dir other

run_setup wallet restore --hosted host.backup --dir host-new
start_daemon host-new
is_settled() { call_api /wallets/alice/v1/balance | jq -e '.restore_unfinished != true and .rotating + .incoming == 0' >/dev/null; }
wait_until 30 is_settled || abort_case "the host's restore is unfinished after 30 s"
call_api '/wallets/alice/v1/lookup?idempotency_key=invoice-1' | tee host.json

signal_servers STOP $(seq 0 24)
"$lodestone" wallet restore payer.backup --dir payer-new --timeout 300ms >/dev/null 2>&1; exit_code=$?
signal_servers CONT $(seq 0 24)
[ $exit_code = 3 ] || abort_case "restore exits $exit_code during the outage, expected 3"
"$lodestone" wallet resume --dir payer-new >/dev/null 2>&1
"$lodestone" wallet history --dir payer-new --idempotency-key invoice-1 --json | tee wallet.json

claimed_counts=$(jq '.taken - (.uncertain // 0)' host.json wallet.json | xargs)
[ "$claimed_counts" = "0 0" ] ||
	fail "the restored host and wallet state that $claimed_counts coins of a cancelled payment were certainly claimed, expected 0 0"
echo "PASS: no restored history calls the cancelled payment certainly claimed"
