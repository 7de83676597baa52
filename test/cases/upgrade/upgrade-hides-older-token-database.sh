#!/usr/bin/env bash
# tokens.db of a v0.4.0 host is copied. The host is upgraded, and replaces one of two tokens. The copy is then put back.
# Expected: the replaced token stays revoked, and the other works. CONTROL=1 takes the copy after the upgrade.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
earlier_binary=$(build_release v0.4.0) || { echo "ERROR: cannot build v0.4.0"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/hosted.bash"
current_binary=$lodestone lodestone=$earlier_binary
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
create_hosted_wallet alice; replaced_token=$(get_field token <setup.log)
create_hosted_wallet bob; current_token=$(get_field token <setup.log)
stop_daemon; lodestone=$current_binary
[ "${CONTROL:-0}" != 1 ] || { start_daemon host; stop_daemon; }
cp host/tokens.db earlier.db
start_daemon host; call_setup /v1/wallets/alice/token -X POST; stop_daemon
cp earlier.db host/tokens.db; start_daemon host
get_status_code() { curl -sS -o /dev/null -w '%{http_code}' -H "Authorization: Bearer $2" "$base_url/wallets/$1/v1/balance"; }
status_codes="$(get_status_code alice "$replaced_token") $(get_status_code bob "$current_token")"
[ "$status_codes" = "401 200" ] || fail "the replaced and the current token get $status_codes, expected 401 200"
echo "PASS: the replaced token stays revoked"
