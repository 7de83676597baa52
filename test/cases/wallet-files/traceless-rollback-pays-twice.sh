#!/usr/bin/env bash
# The wallet's earlier content returns within the same inodes, as from a block-level snapshot, while its later payments are unclaimed.
# A repeated send with the same idempotency key must not pay again. CONTROL=1 keeps the content.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 10
cp -a payer snapshot
send_payment payer 3 unrelated
run_setup wallet send 3 --dir payer --out first --yes --idempotency-key invoice-1
if ! is_control; then
	for path in snapshot/*; do cat "$path" >"payer/${path#*/}"; done
	diff -r snapshot payer || abort_case "the wallet's files differ from the snapshot"
fi
[ -z "${loses_witness:-}" ] || rm -r /dev/shm/lodestone-wallets-* || abort_case "the wallet has no witness"
# A wallet that has noticed the rollback has an unfinished restore, which gives exit code 13.
"$lodestone" wallet check --dir payer; [[ $? =~ ^(0|13)$ ]] || abort_case "the check failed"
"$lodestone" wallet send 3 --dir payer --out second --yes --idempotency-key invoice-1
[ $? != 15 ] || { echo "PASS: the repeated send is refused"; exit 0; }
run_setup wallet receive first --dir shop
"$lodestone" wallet receive second --dir shop
owned_count=$(get_owned_count shop)
[ "$owned_count" = 3 ] || fail "the payee got $owned_count coins under one idempotency key for 3 coins"
echo "PASS: the idempotency key paid once"
