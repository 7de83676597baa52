#!/usr/bin/env bash
# Server 0 moves to a second machine (another data and runtime directory), votes for a payment there, and moves back to the
# first, which was not rebooted. That is one rollback. The server must catch up before it answers, so it does not vote for a second wallet.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop rival; mint_coins payer 3; send_payment payer 3 payment; sleep 1
stop_servers $(seq 15 24); stop_servers 0
cp -a fleet/server-00/data second-data
run_server 0 --data-dir second-data --runtime-dir second-runtime; wait_for_servers 0; sleep 1
stop_servers 14 # It has seen the second process, and sees no payment.
run_setup wallet receive payment --dir shop --timeout 20s
kill "$server_pid"; wait "$server_pid"; stop_servers $(seq 1 13)
# The control reboots the first machine, which removes its witness.
if is_control; then run_server 0 --runtime-dir empty-runtime; else run_server 0; fi
start_servers $(seq 14 24); sleep 3
"$lodestone" wallet receive payment --dir rival --timeout 10s; rival_code=$?
require_coin_votes 0 14
# Its 11 peers are no recovery quorum, so server 0 cannot have caught up yet.
has_vote 0 0 && fail "server 0 has voted for the rival after its vote for the shop"
is_server_ready 0 && fail "server 0 serves without the shop's record"
start_servers $(seq 1 13); wait_for_servers 0
has_generation 0 0 2 || fail "server 0 serves without the shop's record after its recovery"
"$lodestone" wallet resume --dir rival --timeout 30s; [ $? = 4 ] || fail "the rival's receive does not end as taken"
[ $rival_code != 0 ] || fail "two wallets saved one payment after the rollback of one server"
echo "PASS: server 0 caught up, and only the first wallet saved the payment"
