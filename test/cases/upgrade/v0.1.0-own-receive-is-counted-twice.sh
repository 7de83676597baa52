#!/bin/bash
# Release v0.1.0 sends 3 coins and receives them in the same wallet. In a restore of its backup that receive must have the balance change 3, and
# the history no `spent`, since the wallet has no copy. CONTROL=1 cancels the payment instead, and receives one of another wallet.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release v0.1.0) || { echo "ERROR: an earlier release does not build"; exit 2; }
. "$support_directory/common.bash"
create_wallets shop customer; mint_coins shop 10; mint_coins customer 3; send_payment shop 3 own.txt; send_payment customer 3 other.txt
if [ "${CONTROL:-0}" = 1 ]; then
	run_setup wallet cancel own.txt --dir shop --yes; run_setup wallet receive other.txt --dir shop
else
	run_setup wallet receive own.txt --dir shop
fi
run_setup wallet backup shop.backup --dir shop
# The fleet is of v0.1.0, so the search stays unfinished.
"$current_binary" wallet restore shop.backup --dir restored --timeout 1s >/dev/null 2>&1
"$current_binary" wallet history --dir restored --json >history.json 2>/dev/null
changes=$(jq -c '[.operations[] | select(.kind == "receive" or .kind == "spent") | [.kind, .balance_change]]' history.json)
[ "$changes" = '[["receive",3]]' ] || fail "a receive of 3 coins has become $changes"
echo "PASS: the receive has the balance change 3"
