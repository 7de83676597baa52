#!/usr/bin/env bash
# wallet.db is replaced with an earlier copy of itself. The wallet must refuse that file, or find the coins that it saved since.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 5; send_payment payer 5 payment
cp shop/wallet.db earlier.db
run_setup wallet receive payment --dir shop
is_control || cp earlier.db shop/wallet.db
"$lodestone" wallet balance --dir shop || { echo "PASS: the earlier wallet.db is reported"; exit 0; }
for command in resume check repair; do "$lodestone" wallet "$command" --dir shop || { echo "PASS: $command reports the earlier wallet.db"; exit 0; }; done
owned_count=$(get_owned_count shop)
[ "$owned_count" = 5 ] || fail "the wallet saved 5 coins and lists $owned_count, and balance, resume, check and repair all exit 0"
echo "PASS: the wallet lists its 5 saved coins"
