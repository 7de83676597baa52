#!/usr/bin/env bash
# Wallet.Receive without an idempotency key times out, Run finishes the transfer, and the call is repeated. The repeat is the first
# report of that money, so it must say saved, whether the wallet was reopened before or after Run finished the transfer.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client receive_without_key.go
create_wallets payer; mint_coins payer 6; failures=
for restart in after-run before-run; do
	create_wallets "$restart"; send_payment payer 3 "$restart.payment"
	first_steps=(receive-with-short-timeout run) second_steps=(receive)
	[ $restart = after-run ] || first_steps=(receive-with-short-timeout) second_steps=(run receive)
	is_control && first_steps=(receive-with-short-timeout run receive) second_steps=()
	signal_servers STOP $(seq 0 24)
	./client "$restart" "$restart.payment" "${first_steps[@]}" >"$restart.json" & client_pid=$!
	wait_until 10 test -s "$restart.json"; [ $restart = after-run ] || is_control || wait_until 10 eval "! kill -0 $client_pid 2>/dev/null"
	signal_servers CONT $(seq 0 24)
	wait $client_pid && ./client "$restart" "$restart.payment" "${second_steps[@]}" >>"$restart.json" || abort_case "the client failed"
	jq -c '{saved, already_received, pending}' "$restart.json"
	[ "$(jq -s '.[0].pending' "$restart.json")" = 3 ] || abort_case "the first call did not leave 3 coins pending"
	[ "$(jq -s '.[1].saved' "$restart.json")" = 3 ] || failures+=" $restart"
done
[ -z "$failures" ] || fail "no call reports the 3 received coins as saved, with a restart:$failures"
echo "PASS: the repeated call reports saved"
