#!/usr/bin/env bash
# One bit of a hosted wallet's ledger is flipped; the pages of its history and idempotency keys are intact. After "recover",
# a repeated send with an earlier idempotency key must not pay again.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 500; send_payment payer 500 payment
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
for name in alice bob; do call_api /v1/wallets --fail -d "{\"id\":\"$name\"}" >/dev/null || abort_case "no wallet was created"; done
call_api /wallets/alice/v1/receive --fail -H 'Idempotency-Key: deposit' -H 'Content-Type: text/plain' --data-binary @payment >/dev/null || abort_case "the deposit failed"
# send_invoice NUMBER prints the payment.
send_invoice() { call_api /wallets/alice/v1/send -H "Idempotency-Key: invoice-$1" -d '{"count":1}' | jq -er .payment; }
for number in $(seq 100); do send_invoice "$number" >first || abort_case "send $number failed"; done
run_setup wallet receive first --dir shop; stop_daemon
# It flips a bit in each copy, current or stale, of the first ledger row of wallet 0 (docs: go doc ./internal/treefile).
is_control || python3 - host/wallet.db <<'PYTHON' || abort_case "wallet.db has no ledger row"
import struct, sys
data, flip_count = bytearray(open(sys.argv[1], "rb").read()), 0
for page in range(8192, len(data), 4096):
    number, kind, row_count = struct.unpack_from("<QHH", data, page)
    if number * 4096 == page and kind == 2 and row_count > 0:
        for slot in range(page + 16, page + 16 + 16 * row_count, 16):
            offset, key_size = struct.unpack_from("<II", data, slot + 4)
            if data[slot + offset:slot + offset + 5] == bytes([0, 0, 0, 0, 2]):
                data[slot + offset + key_size + 30] ^= 1; flip_count += 1
            break
open(sys.argv[1], "wb").write(data)
sys.exit(flip_count == 0)
PYTHON
start_daemon host
echo "balance: $(call_api /wallets/alice/v1/balance | cut -c -80)"
"$lodestone" wallet backup host.backup --dir host; echo "backup: exit code $?"
call_api /v1/wallets --fail -d '{"id":"alice","recover":true}' >/dev/null || abort_case "recover failed"
echo "sends in the history: $(call_api '/wallets/alice/v1/history?limit=1000' | jq '.operations | map(select(.kind == "send")) | length')"
close_hosted_gap alice
send_invoice 100 >second || { echo "PASS: the repeated send is refused"; exit 0; }
"$lodestone" wallet receive second --dir shop
owned_count=$(get_owned_count shop)
[ "$owned_count" = 1 ] || fail "the payee got $owned_count coins under one idempotency key for 1 coin"
echo "PASS: the idempotency key paid once"
