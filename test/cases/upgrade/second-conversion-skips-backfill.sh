#!/usr/bin/env bash
# A wallet of v0.2.0 is opened once by v0.4.0, returns to v0.2.0 with wallet.db.v2, pays under a key, and is upgraded to this release. Then that send's row is damaged.
# Expected: a restore of 'backup --skip-damaged' refuses the key. CONTROL=1 leaves out the first upgrade and the return. Run from the project's root.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
converting_binary=$(build_release v0.4.0) && LODESTONE=$(build_release v0.2.0) ||
	{ echo "ERROR: cannot build the earlier releases"; exit 2; }
. "$support_directory/common.bash"
create_wallets payer payee; mint_coins payer 6
if [ "${CONTROL:-0}" != 1 ]; then
	lodestone=$converting_binary run_setup wallet balance --dir payer
	mv payer/wallet.db.v2 payer/wallet.db || exit 2
fi
run_setup wallet send 3 --dir payer --out first.txt --yes --idempotency-key order-17
run_setup wallet receive first.txt --dir payee
run_setup fleet down --dir fleet; lodestone=$current_binary; run_setup fleet up --dir fleet
run_setup wallet repair --dir payee
"$lodestone" wallet check --dir payer >/dev/null
echo "commit log: $(stat -c %s payer/wallet.db.commits) bytes"
# It flips a bit in each copy, current or stale, of each history row (docs: go doc ./internal/treefile).
python3 - payer/wallet.db <<'PYTHON' || { echo "ERROR: wallet.db has no history row"; exit 2; }
import struct, sys
data, flip_count = bytearray(open(sys.argv[1], "rb").read()), 0
for page in range(8192, len(data), 4096):
    number, kind, row_count = struct.unpack_from("<QHH", data, page)
    if number * 4096 == page and kind == 2:
        for slot in range(page + 16, page + 16 + 16 * row_count, 16):
            offset, key_size = struct.unpack_from("<II", data, slot + 4)
            if data[slot + offset:slot + offset + 5] == bytes([0, 0, 0, 0, 3]):
                data[slot + offset + key_size + 30] ^= 1; flip_count += 1
open(sys.argv[1], "wb").write(data)
sys.exit(flip_count == 0)
PYTHON
run_setup wallet backup salvage.backup --skip-damaged --dir payer
run_setup wallet restore salvage.backup --dir restored
close_gap restored
"$lodestone" wallet send 3 --dir restored --out second.txt --yes --idempotency-key order-17 && "$lodestone" wallet receive second.txt --dir payee
payee_count=$("$lodestone" wallet balance --dir payee --json | jq .owned)
[ "$payee_count" = 3 ] || fail "the payee got $payee_count coins under one idempotency key for 3"
echo "PASS: the idempotency key paid once"
