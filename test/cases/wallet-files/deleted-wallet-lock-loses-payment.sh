#!/bin/bash
# Deletes wallet.lock under a running daemon, makes a keyed send with the CLI, and then one through the daemon.
# The command must be refused, or its payment and key must survive. CONTROL=1 keeps the file.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
create_wallets payer first-payee second-payee
mint_coins payer 10
start_daemon payer
call_api /v1/send -H 'Idempotency-Key: order-0' -d '{"count":1}' --fail >/dev/null || { echo "ERROR: the daemon's first send failed"; exit 2; }
[ "${CONTROL:-0}" = 1 ] || rm -f payer/wallet.lock
"$lodestone" wallet send 2 --dir payer --yes --idempotency-key order-1 --out first.txt || { echo "PASS: the command beside the daemon was refused"; exit 0; }
call_api /v1/send -H 'Idempotency-Key: order-2' -d '{"count":2}' | jq -r '.payment // empty' >second.txt
kill "$daemon_pid"; wait "$daemon_pid"
problems=""
"$lodestone" wallet history --dir payer --idempotency-key order-1 >/dev/null || problems+="the history has lost the payment of key order-1; "
"$lodestone" wallet receive first.txt --dir first-payee || problems+="the first payment is not claimable; "
[ ! -s second.txt ] || "$lodestone" wallet receive second.txt --dir second-payee || problems+="the second payment has the coins of the first; "
"$lodestone" wallet check --dir payer >/dev/null 2>&1
run_setup wallet send 2 --dir payer --yes --idempotency-key order-1 --out repeat.txt
cmp -s first.txt repeat.txt || problems+="the repeat of key order-1 paid again"
[ -z "$problems" ] || fail "$problems"
echo "PASS: both payments and their keys survived"
