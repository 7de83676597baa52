#!/bin/bash
# `cancel --all` exits 3 in an outage, and `wallet serve` finishes it. The same coins are then sent again, and the payee claims them.
# The next `cancel --all` must not list them as saved. CONTROL=1 finishes the first cancel with `resume`.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
create_wallets payer payee
mint_coins payer 3
send_payment payer 3 first.txt
signal_servers STOP $(seq 0 24)
"$lodestone" wallet cancel --all --dir payer --yes --timeout 1s >/dev/null 2>&1; exit_code=$?
signal_servers CONT $(seq 0 24)
[ $exit_code = 3 ] || abort_case "cancel exits $exit_code during the outage, expected 3"
is_control && run_setup wallet resume --dir payer
has_owned_coins() { [ "$(call_api /v1/balance | jq .owned)" = 3 ]; }
start_daemon payer
wait_until 30 has_owned_coins || abort_case "the daemon did not finish the cancel in 30 s"
stop_daemon
send_payment payer 3 second.txt
run_setup wallet receive second.txt --dir payee
"$lodestone" wallet check --dir payer >/dev/null 2>&1
"$lodestone" wallet cancel --all --dir payer --yes --json >cancel.json; exit_code=$?
cat cancel.json
saved_count=$(jq .saved cancel.json)
[ "$saved_count" = 0 ] ||
	fail "cancel --all exits $exit_code with $saved_count coins saved, but the payer owns $(get_owned_count payer) and the payee $(get_owned_count payee)"
echo "PASS: cancel --all lists no coin of the payee as saved"
