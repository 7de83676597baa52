#!/usr/bin/env bash
# A hosted wallet is damaged and recovered, and then pays under a key. Later the replacement's leaves and the leaf of names read as zeros.
# Expected: the key, which is in the intact commit log, does not pay again. CONTROL=1 leaves out the first damage and its recovery.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
# 900 coins give the index several leaves.
create_wallets payer shop; mint_coins payer 900; create_host host; start_daemon host || exit 2
for name in alice bob; do create_hosted_wallet $name >/dev/null; done; fund_hosted_wallet alice 900
recover_wallet() { call_api /v1/wallets --fail -d '{"id":"alice","recover":true}' >/dev/null || { echo "ERROR: recover failed"; exit 2; }; }
send_order() { call_api /wallets/alice/v1/send -H 'Idempotency-Key: invoice-1' -d '{"count":3}' >response.json; jq -er .payment response.json; }
wallet_number=0
if [ "${CONTROL:-0}" != 1 ]; then
	stop_daemon; wallet_number=2
	edit_database host/wallet.db "
pages = list(dict.fromkeys(page for page, _, key, _ in rows if key[:5] == bytes([0, 0, 0, 0, 4])))
data[pages[len(pages) // 2] + 100] ^= 1 # One bit of a leaf of the index."
	start_daemon host || exit 2
	call_api /wallets/alice/v1/receive -H 'Idempotency-Key: again' -H 'Content-Type: text/plain' --data-binary @payment-alice | grep -q data_damaged || { echo "ERROR: the damage went unnoticed"; exit 2; }
	recover_wallet
fi
close_hosted_gap alice
send_order >first || exit 2
run_setup wallet receive first --dir shop; stop_daemon
edit_database host/wallet.db "
for page in {page for page, _, key, _ in rows if key[:4] in (struct.pack('>I', $wallet_number), b'\xff' * 4)}: data[page:page + 4096] = bytes(4096)"
start_daemon host || exit 2; call_api /wallets/alice/v1/balance; recover_wallet
close_hosted_gap alice
send_order >second || { echo "PASS: the repeated send is refused: $(jq -r .code response.json)"; exit 0; }
"$lodestone" wallet receive second --dir shop
owned_count=$("$lodestone" wallet balance --dir shop --json | jq .owned)
[ "$owned_count" = 3 ] || fail "the payee got $owned_count coins under one idempotency key for 3, although the commit log has that key"
echo "PASS: the idempotency key paid once"
