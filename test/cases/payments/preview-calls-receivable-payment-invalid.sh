#!/bin/bash
# One of a payment's 25 spend tokens is wrong. `preview` and `receive` must both call it invalid.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer payee
mint_coins payer 1
send_payment payer 1 payment.txt
python3 "$support_directory/alter_payment.py" 0 0 <payment.txt >altered.txt
"$lodestone" wallet preview altered.txt --dir payee; preview_exit_code=$?
"$lodestone" wallet receive altered.txt --dir payee --json >receive.json; receive_exit_code=$?
[ $preview_exit_code = $receive_exit_code ] || fail "preview exits $preview_exit_code, and receive of the same payment exits $receive_exit_code"
[ "$(jq .invalid receive.json)" = 1 ] || fail "receive exits $receive_exit_code with $(cat receive.json), expected 1 invalid coin"
run_setup wallet receive payment.txt --dir payee
echo "PASS: preview and receive both exit $receive_exit_code"
