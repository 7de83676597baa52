#!/usr/bin/env bash
# A send cannot write its payment, and the offline payer cancels it as the error advises. The same send is then run
# again. The payment that it delivers must survive `resume`. CONTROL=1 lets the cancel finish before the rerun.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer payee; mint_coins payer 10
"$lodestone" wallet send 3 --dir payer --yes >/dev/full 2>send.log
payment_id=$(grep -o 'cancel --payment [0-9]*' send.log | cut -d' ' -f3)
[ -n "$payment_id" ] || { cat send.log; echo "ERROR: the failed send names no payment"; exit 2; }
expected_exit_code=0
[ "${CONTROL:-0}" = 1 ] || { expected_exit_code=3; run_setup fleet down --dir fleet; }
"$lodestone" wallet cancel --payment "$payment_id" --dir payer --yes --timeout 2s >/dev/null 2>&1; exit_code=$?
[ $exit_code = $expected_exit_code ] || { echo "ERROR: cancel exits $exit_code, expected $expected_exit_code"; exit 2; }
"$lodestone" wallet send 3 --dir payer --yes >payment || { echo "PASS: the rerun delivers no payment"; exit 0; }
run_setup fleet up --dir fleet
run_setup wallet resume --dir payer --timeout 60s
"$lodestone" wallet receive payment --dir payee --timeout 60s; exit_code=$?
[ $exit_code = 0 ] || fail "send exits 0 with a payment whose cancel is stored; after the payer's resume, its receive exits $exit_code"
echo "PASS: the payee receives the payment"
