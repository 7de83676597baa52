#!/usr/bin/env bash
# docs/amounts.md: once a `cancel` has taken back any coin of the change, a repeat of the `receive` has `cancelled_repayment`.
# The shop cancels 1 of the 2 coins, and is backed up. The payer claims and spends the other, and the shop is restored.
# Its history has the cancel, so the repeat must report it. With CONTROL=1 the payer does not spend that coin.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop other; mint_coins payer 5; send_payment payer 5 payment
run_setup wallet receive payment --amount 3 --idempotency-key order-1 --dir shop --out change --json
run_setup wallet cancel --coins "$(jq '.coins[0].id' setup.log)" --yes --dir shop
run_setup wallet backup shop.backup --dir shop
"$lodestone" wallet receive change --dir payer >/dev/null 2>&1
[ "$(get_owned_count payer)" = 1 ] || abort_case "the payer has not claimed 1 coin of the change"
is_control || { send_payment payer 1 second; run_setup wallet receive second --dir other; }
run_setup wallet restore shop.backup --dir restored
"$lodestone" wallet history --dir restored
"$lodestone" wallet receive payment --amount 3 --idempotency-key order-1 --dir restored --json >repeat.json
jq -e '.cancelled_repayment.amount == 1' repeat.json >/dev/null ||
	fail "the history has a cancel of 1 coin of the change, but the repeat has $(jq -c '{cancelled_repayment, is_repayment_uncertain}' repeat.json)"
echo "PASS: the repeat reports the cancel"
