#!/usr/bin/env bash
# The directory of a wallet is lost after its keyed receive has won and before that is reported. The restored wallet repeats
# the receive under the same idempotency key, and must report the payment as saved.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 3; send_payment payer 3 payment
run_setup wallet backup shop.backup --dir shop
run_with_closed_stdout "$lodestone" wallet receive payment --dir shop --idempotency-key order-1 && abort_case "the receive survived SIGPIPE"
is_control || { rm -r shop; run_setup wallet restore shop.backup --dir shop; }
"$lodestone" wallet receive payment --dir shop --idempotency-key order-1 --json >result.json; exit_code=$?
[ $exit_code = 0 ] || fail "the repeated receive exits $exit_code; the wallet owns $(get_owned_count shop) coins that no call has reported as saved"
jq -e '.saved == 3 and .is_repeat' result.json || fail "the result is $(cat result.json), expected a repeat with 3 saved coins"
"$lodestone" wallet receive payment --dir shop --idempotency-key order-2; [ $? = 11 ] || fail "another key is not told that the payment was received"
echo "PASS: the repeated receive reports saved"
