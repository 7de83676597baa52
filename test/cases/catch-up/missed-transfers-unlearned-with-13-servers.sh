#!/usr/bin/env bash
# Server 0 is down during a payment. It returns while exactly 12 peers run, which all hold the new record, and no wallet runs.
# Expected: it learns the transfer and counts the coin as fractured. CONTROL=1 keeps 13 peers running.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer payee; mint_coins payer 1; send_payment payer 1 payment
wait_until 10 has_generation 0 0 1 || abort_case "server 0 lacks generation 1"
stop_servers 0
run_setup wallet receive payment --dir payee
for index in $(seq 1 13); do wait_until 10 has_generation "$index" 0 2 || abort_case "server $index lacks generation 2"; done
if is_control; then stop_servers $(seq 14 24); else stop_servers $(seq 13 24); fi
start_servers 0
wait_until 30 has_generation 0 0 2 || fail "13 servers serve, and after 30 s server 0 still has generation $(get_coin_state 0 0 | jq .generation), expected 2"
echo "PASS: server 0 has learned the transfer"
