#!/usr/bin/env bash
# Each row of a hosted wallet's history is damaged. After "recover", a repeated send with an earlier idempotency key must not pay again.
# CONTROL=1 damages nothing.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 10; send_payment payer 10 payment
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
for name in alice bob; do call_api /v1/wallets --fail -d "{\"id\":\"$name\"}" >/dev/null || abort_case "no wallet was created"; done
call_api /wallets/alice/v1/receive --fail -H 'Idempotency-Key: deposit' -H 'Content-Type: text/plain' --data-binary @payment >/dev/null || abort_case "the deposit failed"
# send_invoice NUMBER prints the payment.
send_invoice() { call_api /wallets/alice/v1/send -H "Idempotency-Key: invoice-$1" -d '{"count":1}' | jq -er .payment; }
for number in $(seq 5); do send_invoice "$number" >first || abort_case "send $number failed"; done
run_setup wallet receive first --dir shop; stop_daemon
# It flips a bit in each copy, current or stale, of each history row of wallet 0 (docs: go doc ./internal/treefile).
is_control || python3 - host/wallet.db <<'PYTHON' || abort_case "wallet.db has no history row"
import struct, sys
data, flip_count = bytearray(open(sys.argv[1], "rb").read()), 0
for page in range(8192, len(data), 4096):
    number, kind, row_count = struct.unpack_from("<QHH", data, page)
    if number * 4096 == page and kind == 2 and row_count > 0:
        for slot in range(page + 16, page + 16 + 16 * row_count, 16):
            offset, key_size = struct.unpack_from("<II", data, slot + 4)
            if data[slot + offset:slot + offset + 5] == bytes([0, 0, 0, 0, 3]):
                data[slot + offset + key_size + 30] ^= 1; flip_count += 1
open(sys.argv[1], "wb").write(data)
sys.exit(flip_count == 0)
PYTHON
start_daemon host
is_control || [ "$(call_api /wallets/alice/v1/history | jq -r .code)" = data_damaged ] || abort_case "the history is not damaged"
call_api /v1/wallets --fail -d '{"id":"alice","recover":true}' >/dev/null || abort_case "recover failed"
echo "sends in the history: $(call_api '/wallets/alice/v1/history?limit=1000' | jq '.operations | map(select(.kind == "send")) | length')"
close_hosted_gap alice
send_invoice 5 >second || { echo "PASS: the repeated send is refused"; exit 0; }
"$lodestone" wallet receive second --dir shop
owned_count=$(get_owned_count shop)
[ "$owned_count" = 1 ] || fail "the payee got $owned_count coins under one idempotency key for 1 coin"
echo "PASS: the idempotency key paid once"
