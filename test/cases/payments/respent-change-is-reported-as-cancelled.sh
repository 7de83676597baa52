#!/usr/bin/env bash
# docs/amounts.md: "Every repeat returns that same payment, unless you have cancelled it." A customer pays order 2 with the
# change of order 1, and that receive is pending in an outage. The repeat of order 1 must not call its change cancelled,
# because the manual then tells the shop to send it again. CONTROL=1 pays order 2 with other coins.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 7; send_payment payer 5 first; send_payment payer 2 other
run_setup wallet receive first --amount 3 --idempotency-key order-1 --dir shop --out change
second=change; is_control && second=other
run_setup fleet down --dir fleet
"$lodestone" wallet receive $second --amount 2 --idempotency-key order-2 --dir shop --timeout 1s >pending.log 2>&1
[ $? = 3 ] || abort_case "order 2 is not pending while the fleet is down: $(cat pending.log)"
"$lodestone" wallet receive first --amount 3 --idempotency-key order-1 --dir shop --timeout 1s --json >repeat.json 2>/dev/null
"$lodestone" wallet receive first --amount 3 --idempotency-key order-1 --dir shop --timeout 1s 2>&1 | cut -c 1-120 | head -n 3
run_setup fleet up --dir fleet
run_setup wallet receive $second --amount 2 --idempotency-key order-2 --dir shop --timeout 60s
jq -e '.change.amount == 2' repeat.json >/dev/null ||
	fail "nothing was cancelled, and the change has paid order 2, but the repeat of order 1 had $(jq -c '{change, cancelled_repayment}' repeat.json)"
echo "PASS: the repeat returns its change"
