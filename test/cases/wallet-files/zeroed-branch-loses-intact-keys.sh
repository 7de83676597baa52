#!/usr/bin/env bash
# One branch page below the root of a host's wallet.db reads as zeros, as after 'dd conv=noerror,sync'. Every row is intact,
# so after `recover` a repeated idempotency key must give its first payment.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
create_wallets payer; mint_coins payer 6; create_host host; start_daemon host || exit 2
create_hosted_wallet alice >/dev/null; fund_hosted_wallet alice 6
send_order() { call_api /wallets/alice/v1/send -H 'Idempotency-Key: invoice-1' -d '{"count":3}' | jq -r '.id // .code'; }
first_id=$(send_order)
for index in {1..200}; do create_hosted_wallet "wallet-$index" >/dev/null; done
stop_daemon
# The control changes one byte of that page.
edit_database host/wallet.db "
assert len(branches) > 2
page = 4096 * struct.unpack_from('<Q', data, root + 24)[0]
if ${CONTROL:-0}: data[page + 4095] ^= 1
else: data[page:page + 4096] = bytes(4096)"
start_daemon host || { cat serve.log; echo "ERROR: the host does not start"; exit 2; }
call_api /metrics | grep '^lodestone_wallet_damaged'
call_api /v1/wallets --fail -d '{"id":"alice","recover":true}' >/dev/null || { echo "ERROR: recover failed"; exit 2; }
close_hosted_gap alice
second_id=$(send_order); stop_daemon
[[ $second_id == "$first_id" || $second_id == idempotency_key_reused ]] || fail "the key made payment $first_id and then $second_id, although its row is intact"
echo "PASS: the key pays once"
