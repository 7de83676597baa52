#!/usr/bin/env bash
# wallet.key and wallet.db are lost, and a backup is restored into the same directory, whose intact commit log has a later send's key.
# Expected: the key does not pay again. CONTROL=1 replaces wallet.db with an older copy instead of deleting it.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer payee; mint_coins payer 6
run_setup wallet backup payer.backup --dir payer; cp payer/wallet.db older.db
run_setup wallet send 3 --dir payer --out first.txt --yes --idempotency-key order-17
run_setup wallet receive first.txt --dir payee
rm payer/wallet.key payer/wallet.db
[ "${CONTROL:-0}" != 1 ] || cp older.db payer/wallet.db
"$lodestone" wallet restore payer.backup --dir payer || { echo "PASS: the restore refuses the directory"; exit 0; }
close_gap payer
"$lodestone" wallet send 3 --dir payer --out second.txt --yes --idempotency-key order-17 && "$lodestone" wallet receive second.txt --dir payee
payee_count=$("$lodestone" wallet balance --dir payee --json | jq .owned)
[ "$payee_count" = 3 ] || fail "the payee got $payee_count coins under one idempotency key for 3, although the directory's commit log had that key"
echo "PASS: the payee got 3 coins"
