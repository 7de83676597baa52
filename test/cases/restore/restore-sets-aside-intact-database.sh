#!/bin/bash
# wallet.key is lost, and the seed is restored into the same directory, whose wallet.db and commit log are intact.
# The restore must refuse, or keep the idempotency keys. CONTROL=1 keeps wallet.key.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer payee
run_setup wallet backup seed.txt --seed-only --dir payer
mint_coins payer 6
run_setup wallet send 3 --dir payer --out first.txt --yes --idempotency-key order-17
run_setup wallet receive first.txt --dir payee
[ "${CONTROL:-0}" = 1 ] || rm payer/wallet.key
"$lodestone" wallet restore seed.txt --fleet fleet/fleet.toml --dir payer || { echo "PASS: the restore refuses the directory"; exit 0; }
close_gap payer
"$lodestone" wallet send 3 --dir payer --out second.txt --yes --idempotency-key order-17 && "$lodestone" wallet receive second.txt --dir payee
payee_count=$("$lodestone" wallet balance --dir payee --json | jq .owned)
[ "$payee_count" = 3 ] || fail "the payee got $payee_count coins under one idempotency key, after a restore that did not mention the intact database"
echo "PASS: the payee got 3 coins"
