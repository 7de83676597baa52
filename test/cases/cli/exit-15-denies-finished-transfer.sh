#!/usr/bin/env bash
# docs/cli.md: exit code 15 means "Nothing was changed", except for a `receive`, `cancel` or `resume`. A host that has not heard of
# the unit USD runs `wallet transfer 12` while the servers answer 1.5 s late. CONTROL=1 leaves out the delay.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/machines.bash"; . "$support_directory/daemon.bash"
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
start_daemon host --mint-key fleet/mint-key.toml
for name in alice bob; do call_api /v1/wallets -d "{\"id\":\"$name\"}" >/dev/null; done
call_api /v1/wallets/alice/mint --fail -H 'Idempotency-Key: funding' -d '{"amount":20}' >/dev/null || { echo "ERROR: the mint failed"; exit 2; }
stop_daemon
write_proposal unit --unit USD --decimals 2; enact_proposal unit $(seq 0 18)
for index in $(seq 0 24); do wait_until 30 has_sequence "$index" 1 || { echo "ERROR: server $index lacks the succession"; exit 2; }; done
[ "${CONTROL:-0}" = 1 ] || kill -STOP "${server_pids[@]}"
"$lodestone" wallet transfer 12 --from alice --to bob --idempotency-key order-1 --dir host --yes & transfer_pid=$!
[ "${CONTROL:-0}" = 1 ] || { sleep 1.5; kill -CONT "${server_pids[@]}"; }
wait $transfer_pid; exit_code=$?
start_daemon host; owned_amount=$(call_api /wallets/bob/v1/balance | jq .owned)
[ $exit_code != 15 ] || [ "$owned_amount" = 0 ] || grep -q 'Code 15.*`transfer`' "$support_directory/../../../docs/cli.md" ||
	fail "the transfer exits with 15, which says that nothing was changed, but the payee owns $owned_amount"
echo "PASS: the transfer exits with $exit_code, and the payee owns $owned_amount"
