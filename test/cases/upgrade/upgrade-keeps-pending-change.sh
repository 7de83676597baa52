#!/usr/bin/env bash
# Release v0.5.0, whose memos have no salt, stores two receives with a price during an outage. One payment is good, and the payer
# spends a coin of the other. After the upgrade they must pay their change and their refund, and a backup of the pending receives
# must pay nothing else. CONTROL=1 starts the receives with the current release.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release v0.5.0) || { echo "ERROR: cannot build v0.5.0"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/faults.bash"
# receive_order WALLET_DIRECTORY PAYMENT_FILE TIMEOUT
receive_order() {
	"$lodestone" wallet receive "$2" --amount 3 --idempotency-key "$2" --dir "$1" --out "$1-$2.out" --timeout "$3" --json >result.json 2>error.json
}
create_wallets payer shop; mint_coins payer 10
run_setup wallet send --coins 0,1,2,3,4 --dir payer --out partial --yes; send_payment payer 5 good
run_setup wallet cancel --coins 0 --dir payer --yes; run_setup wallet rotate --coins 0 --dir payer --yes
run_setup fleet down --dir fleet
is_control && lodestone=$current_binary
for payment in good partial; do
	receive_order shop $payment 1s; [ $? = 3 ] || abort_case "the receive of $payment is not pending while the fleet is down"
done
run_setup wallet backup shop.backup --dir shop
lodestone=$current_binary
run_setup fleet up --dir fleet
for payment in good partial; do
	receive_order shop $payment 60s
	[ -e "shop-$payment.out" ] || fail "the receive of $payment has paid nothing back: $(jq -c 'del(.coins)' result.json)"
	run_setup wallet receive "shop-$payment.out" --dir payer
done
run_setup wallet restore shop.backup --dir restored
for payment in good partial; do
	receive_order restored $payment 60s
	"$lodestone" wallet receive "restored-$payment.out" --dir payer >/dev/null 2>&1
done
run_setup wallet check --dir payer
[ "$(get_owned_count payer)" = 7 ] || fail "the payer owns $(get_owned_count payer) of its 10 coins after one price of 3"
echo "PASS: the change and the refund are paid once"
