#!/usr/bin/env bash
# docs/amounts.md: a repeat has `cancelled_repayment` "once a `cancel` has taken back any of its coins". A customer pays order 2 with
# the change of order 1, and the shop is restored from a backup between the two. The repeat of order 1 must not call that change
# cancelled, and advise sending it again. CONTROL=1 pays order 2 with other coins.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 7; send_payment payer 5 first; send_payment payer 2 other
run_setup wallet receive first --amount 3 --idempotency-key order-1 --dir shop --out change
run_setup wallet backup shop.backup --dir shop
second=change; is_control && second=other
run_setup wallet receive $second --amount 2 --idempotency-key order-2 --dir shop
run_setup wallet restore shop.backup --dir restored
"$lodestone" wallet receive first --amount 3 --idempotency-key order-1 --dir restored 2>&1 | cut -c 1-200 | head -n 4
"$lodestone" wallet receive first --amount 3 --idempotency-key order-1 --dir restored --json >repeat.json 2>/dev/null
jq -e '.cancelled_repayment == null' repeat.json >/dev/null ||
	fail "nothing was cancelled, but the repeat of order 1 has $(jq -c '{cancelled_repayment, is_repayment_uncertain}' repeat.json)"
echo "PASS: the repeat reports no cancel"
