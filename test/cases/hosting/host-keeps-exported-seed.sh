#!/usr/bin/env bash
# A user leaves a host with the payout of a closed account, and is paid again in the new wallet. The host's operator then tries to take the coins back,
# from the host and from a restore of its backup. Expected: no seed leaves the host, and the user keeps all coins. CONTROL=1 leaves out the operator.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer alice; mint_coins payer 8; send_payment payer 5 deposit; send_payment payer 3 later
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml; start_daemon host
call_api /v1/wallets --fail -d '{"id":"alice"}' >/dev/null || abort_case "the account was not created"
call_api /wallets/alice/v1/receive --fail -H 'Idempotency-Key: deposit' -H 'Content-Type: text/plain' --data-binary @deposit >/dev/null || abort_case "the deposit failed"
call_api /v1/wallets/alice/close --fail -d '{"allow_coins":true}' >/dev/null || abort_case "the account was not closed"
run_setup wallet backup host.backup --dir host
for token in api backup; do
	! daemon_token=$(cat host/$token.token) call_api /wallets/alice/v1/backup -X POST --fail -o seed 2>/dev/null || fail "$token.token exports the account's seed"
done
call_api /closed-accounts/alice/v1/send -H 'Idempotency-Key: payout' -d '{"count":5}' | jq -er .payment >payout || fail "the closed account issues no payment"
stop_daemon
run_setup wallet receive payout --dir alice; run_setup wallet receive later --dir alice
if ! is_control; then
	"$lodestone" wallet cancel payout --closed-account alice --dir host --yes
	run_setup wallet restore --hosted host.backup --dir operator; run_setup wallet resume --closed-account alice --dir operator
	owned_count=$("$lodestone" wallet balance --closed-account alice --dir operator --json | jq .owned)
	[ "$owned_count" = 0 ] || fail "the host's seed owns $owned_count coins after the payout"
fi
run_setup wallet repair --dir alice
[ "$(get_owned_count alice)" = 8 ] || fail "the user has $(get_owned_count alice) of 8 coins"
echo "PASS: the host cannot spend the user's coins"
