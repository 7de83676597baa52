#!/usr/bin/env bash
# A new host of v0.4.0 issues tokens, and goes back to v0.3.0. There tokens.db is damaged, so the operator follows that release's
# message: remove tokens.db and issue new tokens. The host is then upgraded to this release, with an intact tokens.db.
# Expected: the current tokens still work. CONTROL=1 leaves out the damage and the removal.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
reverted_binary=$(build_release v0.3.0) && LODESTONE=$(build_release v0.4.0) ||
	{ echo "ERROR: cannot build the earlier releases"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
wallet_ids=(alice bob carol dave) tokens=()
count_valid_tokens() {
	for index in "${!wallet_ids[@]}"; do daemon_token=${tokens[index]} call_api "/wallets/${wallet_ids[index]}/v1/balance" -o /dev/null -w '%{http_code}\n'; done | grep -c 200
}
issue_token() { call_api "/v1/wallets/$1/token" --fail -X POST | jq -er .token; }
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
for id in "${wallet_ids[@]}"; do call_api /v1/wallets --fail -d "{\"id\":\"$id\"}" >/dev/null || abort_case "cannot create $id"; done
for id in "${wallet_ids[@]}"; do issue_token "$id" >/dev/null || abort_case "cannot replace the token of $id"; done
stop_daemon; lodestone=$reverted_binary
if ! is_control; then
	dd if=/dev/zero of=host/tokens.db bs=4096 count=2 conv=notrunc status=none
	timeout 10 "$lodestone" wallet serve --dir host --listen 127.0.0.1:0 2>&1 | grep 'remove tokens.db and issue new tokens' || abort_case "v0.3.0 gives no such advice"
	rm host/tokens.db
fi
start_daemon host
for id in "${wallet_ids[@]}"; do tokens+=("$(issue_token "$id")"); done
[ "$(count_valid_tokens)" = 4 ] || abort_case "v0.3.0 issued no working tokens"
stop_daemon; lodestone=$current_binary; start_daemon host
lodestone=$LODESTONE # It stops its own fleet.
valid_count=$(count_valid_tokens); grep -h 'older copy' daemon.log
[ "$valid_count" = 4 ] || fail "after the upgrade, $valid_count of 4 current tokens of an intact tokens.db work"
echo "PASS: all 4 current tokens work"
