#!/bin/bash
# No error quotes a payment, also if the user passes its text to `cancel --payment`, which expects an ID.
# CONTROL=1 passes the text to `receive`, which guards its argument.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer reader
mint_coins payer 2
send_payment payer 2 payment.txt
if [ "${CONTROL:-0}" = 1 ]; then
	"$lodestone" wallet receive "$(cat payment.txt)" --dir payer --json 2>errors.log
else
	"$lodestone" wallet cancel --payment "$(cat payment.txt)" --dir payer --yes --json 2>errors.log
fi
cut -c 1-60 errors.log
"$lodestone" wallet receive errors.log --dir reader >/dev/null 2>&1 && fail "a reader of the error log took the 2 coins of the payment"
echo "PASS: the error holds no payment"
