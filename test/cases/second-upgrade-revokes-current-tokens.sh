#!/usr/bin/env bash
# A host of release 3ef1663 is upgraded, and a token is replaced. The operator goes back to wallet.db.v2, removes tokens.db, which the
# old release cannot open, and issues a new token there. The host is then upgraded again. No server is needed for these calls.
# Expected: the current token still works. CONTROL=1 replaces no token under the new release.
case_directory=$(realpath "$(dirname "$0")")
source "$case_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release 3ef1663) || { echo "ERROR: cannot build 3ef1663"; exit 2; }
source "$case_directory/common.bash"; source "$case_directory/daemon.bash"
earlier_binary=$lodestone
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
start_daemon host; call_api /v1/wallets --fail -d '{"id":"alice"}' >/dev/null; stop_daemon
lodestone=$current_binary; start_daemon host
[ "${CONTROL:-0}" = 1 ] || call_api /v1/wallets/alice/token --fail -X POST >/dev/null
stop_daemon
mv host/wallet.db.v2 host/wallet.db; rm host/tokens.db
lodestone=$earlier_binary; start_daemon host
token=$(call_api /v1/wallets/alice/token --fail -X POST | jq -er .token) && daemon_token=$token call_api /wallets/alice/v1/balance --fail ||
	{ echo "ERROR: the old release issued no working token"; exit 2; }
stop_daemon
lodestone=$current_binary; start_daemon host
daemon_token=$token call_api /wallets/alice/v1/balance --fail-with-body || { grep -h 'older copy' daemon.log; lodestone=$earlier_binary; fail "the second upgrade revoked the current token"; }
lodestone=$earlier_binary
echo "PASS: the current token works"
