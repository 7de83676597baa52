#!/usr/bin/env bash
# A payment has 12 votes when the fleet loses power, and server 24 does not return. The payment must finish on the other 24.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 3; send_payment payer 3 payment; sleep 1
stop_servers $(seq 12 24)
"$lodestone" wallet receive payment --dir shop --timeout 2s >/dev/null 2>&1; [ $? = 3 ] || abort_case "the receive is not pending"
require_coin_votes 0 $(seq 0 11)
run_setup fleet down --dir fleet
running_servers=$(seq 0 23); is_control && running_servers=$(seq 0 24)
# An empty --runtime-dir has no witness, as after a reboot.
for index in $running_servers; do run_server "$index" --runtime-dir "$PWD/runtime-$index"; done
wait_for_servers $running_servers
"$lodestone" wallet resume --dir shop --timeout 60s || { exit_code=$?; "$lodestone" wallet check --dir payer; fail "resume exits $exit_code after 60 s with 24 servers serving"; }
echo "PASS: the payment finished"
