#!/usr/bin/env bash
# A wallet directory is copied while a keyed receive is pending. The original finishes it, dies at its output, and is lost.
# The copy is then the only wallet, and must report the payment as saved. CONTROL=1 loses the original before it finishes.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 3; send_payment payer 3 payment
receive_command=("$lodestone" wallet receive payment --idempotency-key order-1)
stop_servers $(seq 0 24)
"${receive_command[@]}" --dir shop --timeout 300ms >/dev/null 2>&1; [ $? = 3 ] || abort_case "the receive is not pending"
cp -a shop copy
start_servers $(seq 0 24)
if ! is_control; then
	run_with_closed_stdout "${receive_command[@]}" --dir shop && abort_case "the receive survived SIGPIPE"
	[ "$(get_owned_count shop)" = 3 ] || abort_case "the original has not saved the coins"
fi
rm -r shop
"${receive_command[@]}" --dir copy || fail "the only wallet exits $?, and no call has reported the payment as saved"
echo "PASS: the copy reports saved"
