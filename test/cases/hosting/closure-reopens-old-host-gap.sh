#!/usr/bin/env bash
# A host was restored, and its gap is acknowledged. An account is then created with "recover", and its own gap is acknowledged too.
# It gets 3 coins and is closed. Nothing is forgotten since, so it must have no open gap, and its payout must succeed.
# CONTROL=1 creates the account without "recover".
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
run_setup wallet init --hosted --dir original --fleet fleet/fleet.toml
run_setup wallet backup host.backup --dir original
run_setup wallet restore --hosted host.backup --dir host
rm -f host/host.restored
start_daemon host --mint-key fleet/mint-key.toml
call_setup() { call_api "$1" --fail-with-body -H 'Idempotency-Key: funding' -d "$2" >setup.log || abort_case "$1 answered $(cat setup.log)"; }
acknowledge_gap() { call_setup "$1/acknowledge" "$(call_api "$1" | jq -c '{restore_id}')"; }
acknowledge_gap /v1/host/gap
if is_control; then
	call_setup /v1/wallets '{"id":"alice"}'
else
	call_setup /v1/wallets '{"id":"alice","recover":true}'
	acknowledge_gap /wallets/alice/v1/gap
fi
call_setup /v1/wallets/alice/mint '{"amount":3}'
[ "$(call_api /wallets/alice/v1/gap | jq .is_open)" = false ] || abort_case "the gap is open before the closure"
call_setup /v1/wallets/alice/close '{"allow_coins":true}'
code=$(call_api /closed-accounts/alice/v1/send -H 'Idempotency-Key: payout' -d '{"amount":3}' | jq -r '.code // "ok"')
[ "$code" = ok ] || fail "the payout answered $code; the closed account has the gap $(call_api /closed-accounts/alice/v1/gap)," \
	"and the host $(call_api /v1/host/gap)"
echo "PASS: the payout succeeded"
