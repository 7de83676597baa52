#!/usr/bin/env bash
# Servers 0 to 12 vote for a payment, and server 13 completes it without the wallet, and so without the authenticity numbers.
# With server 0 stopped, 13 servers hold the record but only 12 the numbers: the payment must stay pending. A 14th server must save it.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 1; send_payment payer 1 payment; sleep 1
run_setup fleet down --dir fleet; cast_votes shop payment $(seq 0 12); start_servers $(seq 0 13)
for index in $(seq 0 13); do wait_until 60 has_generation "$index" 0 2 || fail "server $index has not completed the payment of 13 voters"; done
[ "$(get_coin_state 13 0 | jq .has_an)" = false ] || abort_case "server 13 has the authenticity number"
stop_servers 0
"$lodestone" wallet resume --dir shop --timeout 5s; exit_code=$?
[ $exit_code = 3 ] || fail "resume exits $exit_code while 12 reachable servers have the authenticity number, expected 3"
start_servers 14
"$lodestone" wallet resume --dir shop --timeout 60s || fail "resume exits $? after 60 s with 14 servers"
echo "PASS: the payment is saved once its repair has 14 servers"
