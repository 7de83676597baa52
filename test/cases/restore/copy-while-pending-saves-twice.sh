#!/usr/bin/env bash
# A wallet directory is copied while a receive is pending. At most one copy may report the payment as new money.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 3; send_payment payer 3 payment
is_control && cp -a shop copy
stop_servers $(seq 0 24)
"$lodestone" wallet receive payment --dir shop --timeout 300ms >/dev/null 2>&1; [ $? = 3 ] || abort_case "the receive is not pending"
is_control || cp -a shop copy
start_servers $(seq 0 24)
"$lodestone" wallet receive payment --dir shop; original_code=$?
"$lodestone" wallet receive payment --dir copy; copy_code=$?
[ "$original_code $copy_code" != "0 0" ] || fail "both copies report the payment as saved, with exit code 0"
[ $((original_code + copy_code)) = 11 ] || fail "the exit codes are $original_code and $copy_code, expected 0 and 11"
echo "PASS: one copy reports saved, and the other already_received"
