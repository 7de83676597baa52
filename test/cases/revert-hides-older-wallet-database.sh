#!/usr/bin/env bash
# wallet.db of a new wallet is copied. The wallet goes back to 23ae138 for one command, returns to this release, pays under a key, and receives 4 coins.
# The copy is then put back. Expected: it is noticed, so the key pays once and the 4 coins are found. CONTROL=1 runs that one command with this release.
case_directory=$(realpath "$(dirname "$0")"); . "$case_directory/earlier_release.bash"
earlier_binary=$(build_release 23ae138) || { echo "ERROR: cannot build 23ae138"; exit 2; }
. "$case_directory/common.bash"; . "$case_directory/daemon.bash"; . "$case_directory/faults.bash"
create_wallets payer shop; mint_coins payer 10
cp payer/wallet.db earlier.db
is_control && earlier_binary=$lodestone
"$earlier_binary" wallet send 1 --dir payer --out unrelated --yes >/dev/null || abort_case "send fails in the earlier release"
run_setup wallet send 3 --dir payer --out first --yes --idempotency-key invoice-1
run_setup wallet receive first --dir shop; mint_coins payer 4
cp earlier.db payer/wallet.db
"$lodestone" wallet resume --dir payer; "$lodestone" wallet check --dir payer | tail -n 2
payer_count=$(get_owned_count payer)
"$lodestone" wallet send 3 --dir payer --out second --yes --idempotency-key invoice-1 && run_setup wallet receive second --dir shop
shop_count=$(get_owned_count shop)
[ "$shop_count" = 3 ] && [ "$payer_count" = 11 ] ||
	fail "the older wallet.db went unnoticed: the payee got $shop_count coins under one idempotency key for 3, and the payer counted $payer_count of its 11 coins"
echo "PASS: the idempotency key paid once, and the payer has all its coins"
