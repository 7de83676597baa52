#!/usr/bin/env bash
# The administrator replaces the token of a damaged hosted wallet, and then recovers the wallet. The earlier token must spend nothing.
# CONTROL=1 leaves the wallet undamaged.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
create_wallets payer; mint_coins payer 20; create_host host
start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
create_hosted_wallet alice >/dev/null && user_token=$(create_hosted_wallet bob) || { echo "ERROR: a wallet was not created"; exit 2; }
fund_hosted_wallet bob 10
stop_daemon
# Flips one bit in the first ledger row of wallet number 1, which is bob.
[ "${CONTROL:-0}" = 1 ] || edit_database host/wallet.db 'data[next(row[1] + len(row[2]) + 30 for row in rows if row[2][:5] == bytes([0, 0, 0, 1, 2]))] ^= 1'
start_daemon host || { echo "ERROR: the daemon did not restart"; exit 2; }
token_status=$(call_api /v1/wallets/bob/token -X POST -o token.json -w '%{http_code}')
call_api /v1/wallets --fail -d '{"id":"bob","recover":true}' >/dev/null || { echo "ERROR: recover failed"; exit 2; }
send_status=$(token=$user_token call_api /wallets/bob/v1/send -H 'Idempotency-Key: send-1' -d '{"count":10}' -o /dev/null -w '%{http_code}')
[ "$send_status" = 401 ] || fail "the token route answered $token_status $(jq -r .code token.json), and after recover the earlier token's send answered $send_status"
echo "PASS: the token route answered $token_status, and the earlier token got 401"
