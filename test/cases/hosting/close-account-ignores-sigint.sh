#!/usr/bin/env bash
# SIGTERM or Ctrl-C ends a `close-account --allow-coins` that waits for a pending transfer, and the account stays open.
# CONTROL=1 sends SIGKILL instead.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/hosted.bash"; . "$support_directory/faults.bash"
create_wallets payer; mint_coins payer 3; send_payment payer 3 payment.txt
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
start_daemon host; create_hosted_wallet alice
signal_servers STOP $(seq 0 12)
call_api '/wallets/alice/v1/receive?timeout_ms=200' -H 'Idempotency-Key: order-17' -H 'Content-Type: text/plain' --data-binary @payment.txt >/dev/null
stop_daemon
"$lodestone" wallet close-account alice --dir host --allow-coins --yes >close.log 2>&1 & close_pid=$!
sleep 1
if is_control; then kill -KILL $close_pid; else kill -TERM $close_pid; fi
sleep 3
signal_servers CONT $(seq 0 12)
wait $close_pid 2>/dev/null; exit_code=$?
wallet_count=$("$lodestone" wallet balance --dir host --json | jq .wallet_count)
[ "$wallet_count" = 1 ] || fail "close-account ran on for over 3 s after SIGTERM, closed the account permanently and exits $exit_code, expected 130"
echo "PASS: the account is open, and close-account exits $exit_code"
