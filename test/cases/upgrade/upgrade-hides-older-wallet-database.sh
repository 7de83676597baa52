#!/usr/bin/env bash
# wallet.db of a v0.4.0 wallet is copied. The wallet is upgraded, pays under a key, and mints 4 coins. The copy is then put back.
# Expected: it is noticed, so the key pays once and the 4 coins are found. CONTROL=1 takes the copy after the upgrade.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release v0.4.0) || { echo "ERROR: cannot build v0.4.0"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 10
run_setup fleet down --dir fleet; lodestone=$current_binary; run_setup fleet up --dir fleet
! is_control || run_setup wallet balance --dir payer
cp payer/wallet.db earlier.db
run_setup wallet send 3 --dir payer --out first --yes --idempotency-key invoice-1
run_setup wallet receive first --dir shop; mint_coins payer 4
cp earlier.db payer/wallet.db
"$lodestone" wallet resume --dir payer; "$lodestone" wallet check --dir payer | tail -n 2
payer_count=$(get_owned_count payer)
close_gap payer
"$lodestone" wallet send 3 --dir payer --out second --yes --idempotency-key invoice-1 && run_setup wallet receive second --dir shop
shop_count=$(get_owned_count shop)
[ "$shop_count" = 3 ] && [ "$payer_count" = 11 ] ||
	fail "the older wallet.db went unnoticed: the payee got $shop_count coins under one idempotency key for 3, and the payer counted $payer_count of its 11 coins"
echo "PASS: the idempotency key paid once, and the payer has all its coins"
