#!/usr/bin/env bash
# The receive of a wallet wins while the wallet is closed. A restored copy finds the coins and spends them.
# The wallet's repeated receive must not say that someone else took the payment. CONTROL=1 spends nothing.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop supplier; mint_coins payer 3; send_payment payer 3 payment
run_setup wallet backup shop.backup --dir shop
queue_ballots shop payment $(seq 0 24)
for index in $(seq 0 24); do wait_until 20 has_generation "$index" 2 2 || abort_case "server $index has no record of the queued ballots"; done
run_setup wallet restore shop.backup --dir copy
[ "$(get_owned_count copy)" = 3 ] || abort_case "the restored copy does not own the 3 coins"
is_control || { rotate_restored_coins copy; send_payment copy 3 onward; run_setup wallet receive onward --dir supplier; sleep 1; }
expected='15 uncertain'; is_control && expected='0 saved'
for run in first second; do
	"$lodestone" wallet receive payment --dir shop --json >result.json; exit_code=$?
	actual="$exit_code $(jq -r '[(.result // .).coins[].outcome] | unique | join(",")' result.json)"
	[ "$actual" = "$expected" ] || fail "the $run repeat of the receive that won gives '$actual', expected '$expected'"
	is_control && break
done
echo "PASS: the receive that won does not report taken"
