#!/usr/bin/env bash
# A wallet moves to another directory, and the old one is retired by deleting its wallet.key. Later a current backup is restored into the old directory.
# Expected: the restore succeeds with the backup's idempotency keys, or it refuses and leaves no wallet there. CONTROL=1 also deletes the old wallet.db.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets old payee; mint_coins old 6
cp -a old current; confirm_move current; rm old/wallet.key
[ "${CONTROL:-0}" != 1 ] || rm old/wallet.db
run_setup wallet send 3 --dir current --out first.txt --yes --idempotency-key order-17
run_setup wallet receive first.txt --dir payee
run_setup wallet backup current.backup --dir current; rm -r current
"$lodestone" wallet restore current.backup --dir old; restore_exit_code=$?
[ -e old/wallet.key ] || { echo "PASS: the refused restore left no wallet"; exit 0; }
"$lodestone" wallet balance --dir old; echo "balance exits $?"
"$lodestone" wallet check --dir old >/dev/null
close_gap old
"$lodestone" wallet send 3 --dir old --out second.txt --yes --idempotency-key order-17 && "$lodestone" wallet receive second.txt --dir payee
payee_count=$("$lodestone" wallet balance --dir payee --json | jq .owned)
[ "$payee_count" = 3 ] || fail "the restore exited $restore_exit_code but wrote wallet.key; the revived older wallet gave the payee $payee_count coins under one idempotency key for 3"
echo "PASS: the payee got 3 coins"
