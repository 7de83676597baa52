#!/usr/bin/env bash
# openapi.yaml, "recover": "if it has a token, that stays valid and none is returned". A request and its concurrent retry
# must therefore not both return a token, of which one is already invalid. CONTROL=1 sends the retry after the first answer.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
round_count=20 concurrency=2 invalid_count=0; [ "${CONTROL:-0}" = 1 ] && concurrency=1
create_wallets payer; mint_coins payer 10; create_host host
start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
for index in $(seq $round_count); do
	seq 2 | xargs -P$concurrency -I@ curl -sS --fail --noproxy '*' -H "Authorization: Bearer $admin_token" "$daemon_url/v1/wallets" \
		-d "{\"id\":\"user-$index\",\"recover\":true}" -o response-@.json || { echo "ERROR: recover of user-$index failed"; exit 2; }
	for user_token in $(jq -r '.token // empty' response-*.json); do
		[ "$(token=$user_token call_api "/wallets/user-$index/v1/balance" -o /dev/null -w '%{http_code}')" = 200 ] || invalid_count=$((invalid_count + 1))
	done
done
[ $invalid_count = 0 ] || fail "in $invalid_count of $round_count rounds, an answer with status 200 held a token that gets 401"
echo "PASS: every returned token is valid"
