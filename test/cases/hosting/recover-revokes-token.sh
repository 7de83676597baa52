#!/usr/bin/env bash
# openapi.yaml, "recover": "The wallet may exist; if it has a token, that stays valid and none is returned."
# That holds for a damaged wallet too. CONTROL=1 leaves the wallet undamaged.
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
echo "before recover: $(token=$user_token call_api /wallets/bob/v1/balance | cut -c1-60)"
call_api /v1/wallets --fail -d '{"id":"bob","recover":true}' >recover.json || { echo "ERROR: recover failed"; exit 2; }
http_status=$(token=$user_token call_api /wallets/bob/v1/balance -o balance.json -w '%{http_code}')
[ "$http_status" = 200 ] || fail "after recover the wallet's token gets status $http_status, expected 200; recover returned the fields $(jq -c keys recover.json)"
echo "PASS: the token stayed valid: $(cat balance.json)"
