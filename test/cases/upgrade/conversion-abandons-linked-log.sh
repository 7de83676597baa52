#!/usr/bin/env bash
# A v0.1.0 wallet keeps wallet.log on a persistent volume, through a symbolic link in a directory that each start creates anew.
# After the upgrade, later payments must reach that volume, or the wallet must refuse to open. Run from the project's root.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release v0.1.0) || { echo "ERROR: v0.1.0 does not build"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets volume shop
link_directory() {
	rm -rf payer; mkdir -m 700 payer
	for name in wallet.log wallet.db wallet.key fleet.toml; do [ ! -e "volume/$name" ] || ln -s "$directory/volume/$name" payer/; done
}
link_directory; mint_coins payer 10
link_directory; [ "$(get_owned_count payer)" = 10 ] || abort_case "v0.1.0 does not write through the link"
run_setup fleet down --dir fleet; lodestone=$current_binary; run_setup fleet up --dir fleet
# The control converts the file under its real name.
! is_control || { run_setup wallet resume --dir volume; link_directory; }
"$lodestone" wallet resume --dir payer || { echo "PASS: the conversion of a linked log is refused"; exit 0; }
run_setup wallet send 3 --dir payer --out first --yes --idempotency-key invoice-1
run_setup wallet receive first --dir shop
mint_coins payer 5
link_directory
run_setup wallet resume --dir payer; "$lodestone" wallet check --dir payer | tail -n 1
payer_count=$(get_owned_count payer)
close_gap payer
"$lodestone" wallet send 3 --dir payer --out second --yes --idempotency-key invoice-1 && "$lodestone" wallet receive second --dir shop
run_setup wallet resume --dir shop; shop_count=$(get_owned_count shop)
[ "$payer_count" = 12 ] && [ "$shop_count" = 3 ] || fail "the link's target has $payer_count of the 12 saved coins, and one idempotency key for 3 coins paid $shop_count"
echo "PASS: the link's target has every change"
