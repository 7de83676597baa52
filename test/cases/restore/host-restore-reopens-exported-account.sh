#!/usr/bin/env bash
# An account is closed and paid out after the host's backup. The host is restored with its current tokens.db, as docs/http-api.md says.
# The account must stay closed: its token must not spend the coins of the user's unclaimed payment.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer thief; mint_coins payer 5; send_payment payer 5 payment
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
account_token=$(call_api /v1/wallets -d '{"id":"alice"}' | jq -er .token) || abort_case "no wallet was created"
call_api /wallets/alice/v1/receive --fail -H 'Idempotency-Key: deposit' -H 'Content-Type: text/plain' --data-binary @payment >/dev/null || abort_case "the deposit failed"
is_control || run_setup wallet backup host.backup --dir host
call_api /v1/wallets/alice/close --fail -d '{"allow_coins":true}' >/dev/null || abort_case "the account was not closed"
is_control && run_setup wallet backup host.backup --dir host
stop_daemon
run_setup wallet send 5 --closed-account alice --dir host --out payout --yes
run_setup wallet restore --hosted host.backup --dir restored; cp -p host/*.token host/tokens.db restored/
start_daemon restored; sleep 2; close_hosted_gap alice; daemon_token=$account_token
call_api /wallets/alice/v1/send -H 'Idempotency-Key: withdrawal' -d '{"count":5}' >response.json
if jq -er .payment response.json >withdrawal && "$lodestone" wallet receive withdrawal --dir thief; then
	fail "the token of the closed account spent the 5 coins of its payout"
fi
echo "PASS: the closed account spends nothing: $(jq -c .code response.json)"
