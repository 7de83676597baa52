#!/usr/bin/env bash
# wallet.db is replaced with an earlier copy of itself. A repeated send with the same idempotency key must not pay again.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 10
cp payer/wallet.db earlier.db
run_setup wallet send 3 --dir payer --out first --yes --idempotency-key invoice-1
run_setup wallet receive first --dir shop
is_control || cp earlier.db payer/wallet.db
"$lodestone" wallet check --dir payer | tail -n 1
close_gap payer
"$lodestone" wallet send 3 --dir payer --out second --yes --idempotency-key invoice-1 || { echo "PASS: the repeated send is refused"; exit 0; }
"$lodestone" wallet receive second --dir shop
owned_count=$(get_owned_count shop)
[ "$owned_count" = 3 ] || fail "the payee got $owned_count coins under one idempotency key for 3 coins"
echo "PASS: the idempotency key paid once"
