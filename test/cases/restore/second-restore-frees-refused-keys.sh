#!/usr/bin/env bash
# wallet.db is damaged twice. Each time the user follows docs/wallet.md: restore the backup into a new directory with a copy of wallet.db.commits.
# Expected: a key that the first restore refused stays refused. CONTROL=1 also copies wallet.rollback, which the procedure does not name.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets first payee; mint_coins first 6; run_setup wallet backup payer.backup --dir first
send_order() { "$lodestone" wallet send 3 --dir "$1" --out "$1.txt" --yes --idempotency-key order-17 && run_setup wallet receive "$1.txt" --dir payee; }
damage_and_restore() {
	dd if=/dev/zero of="$1/wallet.db" bs=4096 count=2 conv=notrunc status=none
	mkdir "$2"; cp "$1/wallet.db.commits" "$2"
	[ "${CONTROL:-0}" != 1 ] || [ ! -e "$1/wallet.rollback" ] || cp "$1/wallet.rollback" "$2"
	run_setup wallet restore payer.backup --dir "$2"; close_gap "$2"
}
send_order first || exit 2
damage_and_restore first second; send_order second && fail "the first restore freed the key"
damage_and_restore second third; send_order third
payee_count=$("$lodestone" wallet balance --dir payee --json | jq .owned)
[ "$payee_count" = 3 ] || fail "the payee got $payee_count coins under one idempotency key for 3, which the wallet refused before its second restore"
echo "PASS: the idempotency key paid once"
