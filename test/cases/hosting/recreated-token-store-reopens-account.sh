#!/usr/bin/env bash
# An account is closed after the host's backup. tokens.db is then damaged, and the operator removes it, as the error advises, and serves again.
# Later the host is restored with its current tokens.db, which "also lists the closed accounts, which stay closed" (docs/http-api.md).
# Expected: the account stays closed. CONTROL=1 leaves tokens.db intact.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer payee; mint_coins payer 5; send_payment payer 5 payment
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
call_api /v1/wallets --fail -d '{"id":"alice"}' >/dev/null || abort_case "no wallet was created"
call_api /wallets/alice/v1/receive --fail -H 'Idempotency-Key: deposit' -H 'Content-Type: text/plain' --data-binary @payment >/dev/null || abort_case "the deposit failed"
run_setup wallet backup host.backup --dir host
call_api /v1/wallets/alice/close --fail -d '{"allow_coins":true}' >/dev/null || abort_case "the account was not closed"
stop_daemon
run_setup wallet send 5 --closed-account alice --dir host --out payout --yes
if ! is_control; then
	truncate -s 4096 host/tokens.db
	timeout 10 "$lodestone" wallet serve --dir host --listen 127.0.0.1:0 2>&1 | grep 'remove tokens.db' || abort_case "the daemon does not advise removing tokens.db"
	rm host/tokens.db
fi
start_daemon host
[ "$(call_api /wallets/alice/v1/balance | jq -r .code)" = account_closed ] || abort_case "the account is open before the restore"
stop_daemon
run_setup wallet restore --hosted host.backup --dir restored; cp -p host/*.token host/tokens.db restored/
start_daemon restored
close_hosted_gap alice
call_api /wallets/alice/v1/send -H 'Idempotency-Key: withdrawal' -d '{"count":5}' >response.json
if jq -er .payment response.json >withdrawal && "$lodestone" wallet receive withdrawal --dir payee; then
	fail "the restored host reopened the closed account, and spent the 5 coins of its payout"
fi
echo "PASS: the closed account spends nothing: $(jq -c .code response.json)"
