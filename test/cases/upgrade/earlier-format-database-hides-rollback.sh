#!/usr/bin/env bash
# After an upgrade from v0.2.0, wallet.db is replaced with a copy from before the upgrade: wallet.db.v2, which the conversion keeps.
# The wallet must notice the older copy, find its later coins, and not pay a repeated idempotency key again. Run from the project's root.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release v0.2.0) || { echo "ERROR: v0.2.0 does not build"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 10
run_setup fleet down --dir fleet; lodestone=$current_binary; run_setup fleet up --dir fleet
run_setup wallet balance --dir payer
# The control's copy has the same content, in the converted format.
if is_control; then cp payer/wallet.db earlier.db; else cp payer/wallet.db.v2 earlier.db; fi
run_setup wallet send 3 --dir payer --out first --yes --idempotency-key invoice-1
run_setup wallet receive first --dir shop
mint_coins payer 5
cp earlier.db payer/wallet.db
run_setup wallet resume --dir payer; cat setup.log
"$lodestone" wallet check --dir payer | tail -n 1
payer_count=$(get_owned_count payer)
close_gap payer
"$lodestone" wallet send 3 --dir payer --out second --yes --idempotency-key invoice-1 && "$lodestone" wallet receive second --dir shop
shop_count=$(get_owned_count shop)
[ "$payer_count" = 12 ] && [ "$shop_count" = 3 ] || fail "the wallet lists $payer_count of its 12 coins, and one idempotency key for 3 coins paid $shop_count"
echo "PASS: the older database is noticed"
