#!/usr/bin/env bash
# docs/cli.md: `send` asks first, and requires --yes without a terminal. That must also hold for an idempotency key
# that is free because the receive that used it saved no coin. CONTROL=1 uses a new key for the send.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
count_coins() { "$lodestone" wallet balance --dir "$1" --json | grep -o "\"$2\":[0-9]*" | cut -d: -f2; }
create_wallets payer shop; mint_coins payer 3; mint_coins shop 10; send_payment payer 3 payment
run_setup wallet cancel payment --dir payer --yes
"$lodestone" wallet receive payment --dir shop --idempotency-key order-17 >/dev/null 2>&1; exit_code=$?
[ $exit_code = 4 ] || { echo "ERROR: receive exits $exit_code, expected 4"; exit 2; }
key=order-17
[ "${CONTROL:-0}" != 1 ] || key=order-18
"$lodestone" wallet send 10 --dir shop --idempotency-key "$key" --out refund </dev/null; exit_code=$?
sent_count=$(count_coins shop sent)
[ "$sent_count" = 0 ] || fail "without --yes and without a terminal, send exits $exit_code and has sent $sent_count coins, expected exit code 2"
echo "PASS: send exits $exit_code and has sent no coin"
