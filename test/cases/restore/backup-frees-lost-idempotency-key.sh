#!/usr/bin/env bash
# A wallet refuses the key of a send that an older wallet.db has lost. A restore of a later backup must refuse that key too.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 10
cp payer/wallet.db earlier.db
run_setup wallet send 3 --dir payer --out first --yes --idempotency-key invoice-1
run_setup wallet receive first --dir shop
is_control || cp earlier.db payer/wallet.db
run_setup wallet resume --dir payer
repeat_send() { "$lodestone" wallet send 3 --dir "$1" --out "$1.payment" --yes --idempotency-key invoice-1 && "$lodestone" wallet receive "$1.payment" --dir shop; }
close_gap payer
repeat_send payer
[ "$(get_owned_count shop)" = 3 ] || abort_case "the original wallet paid the key again"
run_setup wallet backup payer.backup --dir payer
run_setup wallet restore payer.backup --dir restored
close_gap restored
repeat_send restored
owned_count=$(get_owned_count shop)
[ "$owned_count" = 3 ] || fail "the payee got $owned_count coins under one idempotency key for 3 coins, although the backup is newer than the payment"
echo "PASS: the idempotency key paid once"
