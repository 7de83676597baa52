#!/bin/bash
# One of a payment's 25 spend tokens is wrong. `preview` and `receive` must agree on whether it can be received. CONTROL=1 alters 13 tokens.
case_directory=$(realpath "$(dirname "$0")")
source "$case_directory/common.bash"
source "$case_directory/daemon.bash"
source "$case_directory/faults.bash"
create_wallets payer payee
mint_coins payer 1
send_payment payer 1 payment.txt
python3 "$case_directory/alter_payment.py" 0 "$(is_control && echo 12 || echo 0)" <payment.txt >altered.txt
"$lodestone" wallet preview altered.txt --dir payee; preview_exit_code=$?
"$lodestone" wallet receive altered.txt --dir payee; receive_exit_code=$?
[ $preview_exit_code = $receive_exit_code ] || fail "preview exits $preview_exit_code, and receive of the same payment exits $receive_exit_code"
echo "PASS: preview and receive both exit $receive_exit_code"
