#!/usr/bin/env bash
# docs/wallet.md: a cancel reports `taken` for a claimed coin, and "that payee may be this wallet". docs/copies.md allows only `uncertain`
# for a salted memo. A customer pays order-2 with the text of the shop's unclaimed refund-1, and the shop receives it with --amount.
# A wallet from an earlier backup must not report that refund as taken back. CONTROL=1 receives with --require, which draws no salt.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets shop; mint_coins shop 3
run_setup wallet send 3 --dir shop --out refund.txt --idempotency-key refund-1 --yes
run_setup wallet backup shop.backup --dir shop; cp -r shop copied
is_control && price_flag=--require || price_flag=--amount
run_setup wallet receive refund.txt --dir shop "$price_flag" 3 --idempotency-key order-2
rm -r shop
failures=()

run_setup wallet restore shop.backup --dir restored
"$lodestone" wallet cancel refund.txt --dir restored --yes --json >cancel.json 2>cancel.log &&
	failures+=("after a restore, cancel exits 0 with $(jq -c 'del(.coins)' cancel.json)")

# This cancel precedes the search of the gap.
"$lodestone" wallet cancel refund.txt --dir copied --yes >cancel.log 2>&1
run_setup wallet resume --dir copied
run_setup wallet events --dir copied --json
event=$(jq -c '[.events[] | select(.operation.idempotency_key == "refund-1")][-1] | {type} + (.operation | {saved, taken, uncertain})' setup.log)
jq -e '.taken == 3 or .uncertain == 3' <<<"$event" >/dev/null || failures+=("in a copied directory, its last event is $event")

[ ${#failures[@]} = 0 ] || fail "refund-1 was claimed for order-2, but $(printf '%s; ' "${failures[@]}")"
echo "PASS: refund-1 is not reported as taken back"
