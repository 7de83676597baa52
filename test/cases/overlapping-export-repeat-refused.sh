#!/usr/bin/env bash
# On an encrypted host, an export waits for a pending transfer. The client starts its retry, and then drops the first connection.
# The retry closes the account. Expected: a further repeat, as after a lost reply, gets the export. CONTROL=1 keeps the first connection.
case_directory=$(realpath "$(dirname "$0")")
. "$case_directory/common.bash"; . "$case_directory/hosted.bash"; . "$case_directory/faults.bash"
create_wallets payer; mint_coins payer 3; send_payment payer 3 payment.txt
echo host-secret >passphrase.txt
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml --passphrase-file passphrase.txt
start_daemon host --passphrase-file passphrase.txt; create_hosted_wallet alice
signal_servers STOP $(seq 0 12)
call_api '/wallets/alice/v1/receive?timeout_ms=200' -H 'Idempotency-Key: order-17' -H 'Content-Type: text/plain' --data-binary @payment.txt >/dev/null
export_account() { call_api /wallets/alice/v1/backup -d '{"passphrase":"user-secret"}' -w '%{http_code}' "$@" 2>/dev/null; }
first_timeout=2; is_control && first_timeout=60
export_account --max-time $first_timeout -o first.backup >/dev/null & first_pid=$!
sleep 1
export_account -o second.backup >second.status & second_pid=$!
sleep 2
signal_servers CONT $(seq 0 12)
wait $first_pid $second_pid
[ "$(cat second.status)" = 200 ] || abort_case "the retry got $(cat second.status): $(head -c 200 second.backup)"
status=$(export_account -o third.backup)
[ "$status" = 200 ] || fail "the export closed the account, and its repeat on the same daemon gets $status $(cat third.backup)"
echo "PASS: the repeat gets the export"
