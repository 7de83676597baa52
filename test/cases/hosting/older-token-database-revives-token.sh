#!/usr/bin/env bash
# tokens.db is replaced with an earlier copy of itself. A token that was replaced since must stay invalid.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer thief; mint_coins payer 5; send_payment payer 5 payment
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
replaced_token=$(call_api /v1/wallets -d '{"id":"alice"}' | jq -er .token) || abort_case "no wallet was created"
call_api /wallets/alice/v1/receive --fail -H 'Idempotency-Key: deposit' -H 'Content-Type: text/plain' --data-binary @payment >/dev/null || abort_case "the deposit failed"
stop_daemon; cp host/tokens.db earlier.db; start_daemon host
call_api /v1/wallets/alice/token --fail -X POST >/dev/null || abort_case "the token was not replaced"
stop_daemon
is_control || cp earlier.db host/tokens.db
rm daemon.json; "$lodestone" wallet serve --dir host --listen 127.0.0.1:0 --json >daemon.json 2>daemon.log & daemon_pid=$!
has_started_or_exited() { [ -s daemon.json ] || ! kill -0 "$daemon_pid" 2>/dev/null; }
wait_until 20 has_started_or_exited || abort_case "wallet serve printed no URL in 20 s"
[ -s daemon.json ] || { wait "$daemon_pid"; cat daemon.log; echo "PASS: the daemon refuses the earlier tokens.db"; exit 0; }
daemon_url=$(jq -r .url daemon.json) daemon_token=$replaced_token
call_api /wallets/alice/v1/send -H 'Idempotency-Key: theft' -d '{"count":5}' >response.json || abort_case "the daemon did not answer"
if jq -er .payment response.json >stolen && "$lodestone" wallet receive stolen --dir thief; then
	fail "the replaced token spent $(get_owned_count thief) of alice's 5 coins"
fi
code=$(jq -r .code response.json)
[ "$code" = unauthorized ] || fail "the replaced token's send answers $code, expected unauthorized"
echo "PASS: the replaced token is refused"
