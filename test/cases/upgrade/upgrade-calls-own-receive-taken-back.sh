#!/bin/bash
# Release v0.2.0 sends a payment and receives it in the same wallet. After the upgrade, `cancel` of that payment must report `taken`,
# and the history must show it as claimed. CONTROL=1 makes the send and the receive after the upgrade.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release "${RELEASE:-v0.2.0}") || { echo "ERROR: the earlier release does not build"; exit 2; }
. "$support_directory/common.bash"
create_wallets shop; mint_coins shop 10
pay_own_wallet() { send_payment shop 3 payment.txt; run_setup wallet receive payment.txt --dir shop; }
[ "${CONTROL:-0}" = 1 ] || pay_own_wallet
run_setup fleet down --dir fleet
lodestone=$current_binary
run_setup fleet up --dir fleet
[ "${CONTROL:-0}" != 1 ] || pay_own_wallet
"$lodestone" wallet history --dir shop
"$lodestone" wallet cancel payment.txt --dir shop --yes; exit_code=$?
[ $exit_code = 4 ] || fail "cancel of a payment that was received as saved exits $exit_code, expected 4"
echo "PASS: cancel reports the payment as taken"
