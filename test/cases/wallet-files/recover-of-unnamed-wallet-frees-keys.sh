#!/usr/bin/env bash
# Two pages of a host's wallet.db read as zeros: the leaf of alice, and the leaf with the wallets' names. The commit log is intact.
# Expected: after "recover", a repeated send does not pay again. CONTROL=1 zeroes only the leaf of alice.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
create_wallets payer shop; mint_coins payer 6; create_host host; start_daemon host || exit 2
for name in alice bob; do create_hosted_wallet $name >/dev/null; done; fund_hosted_wallet alice 6
send_order() { call_api /wallets/alice/v1/send -H 'Idempotency-Key: invoice-1' -d '{"count":3}' >response.json; jq -er .payment response.json; }
send_order >first || exit 2
run_setup wallet receive first --dir shop; stop_daemon
edit_database host/wallet.db "
numbers = [bytes(4)] if ${CONTROL:-0} else [bytes(4), b'\xff' * 4]
pages = {page for page, _, key, _ in rows if key[:4] in numbers}
assert len(pages) == len(numbers)
for page in pages: data[page:page + 4096] = bytes(4096)"
start_daemon host || { cat serve.log; echo "ERROR: the host does not start"; exit 2; }
call_api /wallets/alice/v1/balance
call_api /v1/wallets --fail -d '{"id":"alice","recover":true}' >/dev/null || { echo "ERROR: recover failed"; exit 2; }
close_hosted_gap alice
send_order >second || { echo "PASS: the repeated send is refused: $(jq -r .code response.json)"; exit 0; }
"$lodestone" wallet receive second --dir shop
owned_count=$("$lodestone" wallet balance --dir shop --json | jq .owned)
[ "$owned_count" = 3 ] || fail "the payee got $owned_count coins under one idempotency key for 3, although the commit log has that key"
echo "PASS: the idempotency key paid once"
