#!/usr/bin/env bash
# docs/accounts.md: "A closure is permanent." A host's volume returns to a snapshot from before a closure, and the witness shows that.
# The operator follows docs/gaps.md, which asks only to replace the tokens that were replaced since: none. CONTROL=1 keeps the content.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host --mint-key fleet/mint-key.toml
account_token=$(call_api /v1/wallets -d '{"id":"shop"}' | jq -er .token) || abort_case "the account was not created"
call_api /v1/wallets/shop/mint --fail -H 'Idempotency-Key: funding' -d '{"amount":5}' >/dev/null || abort_case "the mint failed"
stop_daemon; cp -a host snapshot; start_daemon host
call_api /v1/wallets/shop/close --fail -d '{"allow_coins":true}' >/dev/null || abort_case "the closure failed"
stop_daemon
is_control || for path in snapshot/*; do [ ! -f "$path" ] || cat "$path" >"host/${path#*/}"; done
start_daemon host; cause=$(call_api /v1/host/gap | jq -r .cause); daemon_token=$account_token
call_api /wallets/shop/v1/rotate -H 'Idempotency-Key: rotation' -d '{"restored":true}' >/dev/null
restore_id=$(call_api /wallets/shop/v1/gap | jq -r '.restore_id // ""')
call_api /wallets/shop/v1/send -H 'Idempotency-Key: withdrawal' -H "Restore-Id: $restore_id" -d '{"amount":5}' >result.json
! jq -e .payment result.json >/dev/null || fail "the host has the gap $cause, and the closed account's token has sent 5 coins"
echo "PASS: the closed account's token gets $(jq -r .code result.json)"
