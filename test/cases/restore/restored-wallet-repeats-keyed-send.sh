#!/usr/bin/env bash
# A wallet is restored from a backup that precedes a keyed send. The repeated send must not pay again.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 10
is_control || run_setup wallet backup payer.backup --dir payer
run_setup wallet send 3 --dir payer --out first --yes --idempotency-key invoice-1; run_setup wallet receive first --dir shop
is_control && run_setup wallet backup payer.backup --dir payer
rm -r payer; run_setup wallet restore payer.backup --dir payer
rotate_restored_coins payer
"$lodestone" wallet send 3 --dir payer --out second --yes --idempotency-key invoice-1; exit_code=$?
if [ $exit_code != 0 ]; then
	[ $exit_code = 15 ] || fail "the repeated send exits $exit_code, expected 15 for an unknown outcome"
	restore_id=$("$lodestone" wallet gap --dir payer --json | jq -r .restore_id)
	"$lodestone" wallet send 1 --dir payer --out new --yes --idempotency-key invoice-2 --restore-id "$restore_id" || fail "a new key is refused"
	echo "PASS: the repeated send is refused, and a new one is accepted"; exit 0
fi
"$lodestone" wallet receive second --dir shop
owned_count=$(get_owned_count shop)
[ "$owned_count" = 3 ] || fail "the payee got $owned_count coins under one idempotency key for 3 coins"
echo "PASS: the idempotency key paid once"
