#!/usr/bin/env bash
# tokens.db of a new host is copied. The host goes back to 23ae138, creates a wallet there, and returns to this release, which replaces a token.
# The copy is then put back. Expected: the replaced token stays revoked. CONTROL=1 creates that wallet with this release.
case_directory=$(realpath "$(dirname "$0")"); . "$case_directory/earlier_release.bash"
earlier_binary=$(build_release 23ae138) || { echo "ERROR: cannot build 23ae138"; exit 2; }
. "$case_directory/common.bash"; . "$case_directory/hosted.bash"
current_binary=$lodestone
create_wallets payer; mint_coins payer 3; run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
start_daemon host; create_hosted_wallet alice; replaced_token=$(get_field token <setup.log); fund_hosted_wallet alice 3; stop_daemon
cp host/tokens.db earlier.db
[ "${CONTROL:-0}" = 1 ] || lodestone=$earlier_binary
start_daemon host; create_hosted_wallet bob; stop_daemon; lodestone=$current_binary
start_daemon host; call_setup /v1/wallets/alice/token -X POST; stop_daemon
cp earlier.db host/tokens.db; start_daemon host
status_code=$(curl -sS -o /dev/null -w '%{http_code}' -H "Authorization: Bearer $replaced_token" -H 'Idempotency-Key: 1' "$base_url/wallets/alice/v1/send" -d '{"count":3}')
[ "$status_code" = 401 ] || fail "a send with the replaced token answers $status_code, expected 401"
echo "PASS: the replaced token stays revoked"
