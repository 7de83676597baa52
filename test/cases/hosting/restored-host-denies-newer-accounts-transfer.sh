#!/usr/bin/env bash
# docs/accounts.md: after the answer not_found to a transfer, "nothing has moved". An account that is newer than the backup transfers 3.
# The host is restored with its tokens.db, and the caller repeats the transfer before the administrator has created that account again.
# CONTROL=1 creates it before the repeat.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
start_daemon host --mint-key fleet/mint-key.toml
call_setup() { call_api "$1" --fail-with-body -H 'Idempotency-Key: funding' -d "$2" >setup.log || abort_case "$1 answered $(cat setup.log)"; }
call_setup /v1/wallets '{"id":"shop"}'
run_setup wallet backup host.backup --dir host
call_setup /v1/wallets '{"id":"alice"}'; alice_token=$(jq -r .token setup.log)
call_setup /v1/wallets/alice/mint '{"amount":10}'
transfer_amount() { daemon_token=$alice_token call_api /wallets/alice/v1/transfer -H 'Idempotency-Key: order-1' -d '{"to":"shop","amount":3}' | jq -r '.code // "ok"'; }
[ "$(transfer_amount)" = ok ] || abort_case "the transfer did not succeed"
stop_daemon
run_setup wallet restore --hosted host.backup --dir restored
cp -p host/*.token host/tokens.db* restored
start_daemon restored
is_shop_paid() { [ "$(call_api /wallets/shop/v1/balance | jq .owned)" = 3 ]; }
wait_until 60 is_shop_paid || abort_case "the restore did not find the payee's coins"
! is_control || call_setup /v1/wallets '{"id":"alice","recover":true}'
code=$(transfer_amount)
[ "$code" != not_found ] || fail "the repeat answered not_found while the host's gap is open, but the payee owns the 3 of that transfer"
echo "PASS: the repeat answered $code"
