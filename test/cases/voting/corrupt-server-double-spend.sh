#!/usr/bin/env bash
# Server 0 votes both ways: its disk and its witness lose its first vote. A shop and a rival thus get 13 votes each for one payment.
# Then the shop saves a second payment on 14 servers, server 0 loses that too, and the rival reaches 14 servers.
# Exactly one wallet must save each payment. The control loses only the disk's content, which the witness reveals.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop rival; mint_coins payer 2; sleep 1
for id in 0 1; do run_setup wallet send --coins "$id" --dir payer --out "payment-$id" --yes; done
runtime_directory=$(sed -n 's/.* runtime_directory=\([^ ]*\).*/\1/p' fleet/server-00/server.log | tail -n 1)
copy_server_0() { rm -rf earlier-data; cp -a fleet/server-00/data earlier-data; cp "$runtime_directory/witness" earlier-witness || abort_case "server 0 has no witness"; }
# restart_server_0 COIN_ID starts server 0 on the copy. The directory stays, because the witness names its inode.
restart_server_0() {
	find fleet/server-00/data -mindepth 1 -delete; cp -a earlier-data/. fleet/server-00/data
	if is_control; then run_server 0; return; fi
	cp earlier-witness "$runtime_directory/witness"; run_server 0; wait_for_servers 0
	[ "$(get_coin_state 0 "$1" | jq -c '[.generation, .vote_tag]')" = '[1,null]' ] || abort_case "server 0 has not forgotten coin $1"
}
receive_payment() { "$lodestone" wallet receive "$1" --dir "$2" --timeout "$3"; }
# has_taken_ballot COIN_ID is true if server 0 has a vote or the next record.
has_taken_ballot() { has_vote 0 "$1" || has_generation 0 "$1" 2; }

run_setup fleet down --dir fleet; copy_server_0; start_servers $(seq 0 12)
saved_count=0
receive_payment payment-0 shop 3s && ((++saved_count))
has_taken_ballot 0 || abort_case "server 0 has not voted for the shop"
stop_servers $(seq 0 12); restart_server_0 0; start_servers $(seq 13 24)
receive_payment payment-0 rival 3s && ((++saved_count))
is_control || has_taken_ballot 0 || abort_case "server 0 has not voted for the rival"
((saved_count < 2)) || fail "two wallets saved one payment with one corrupt server"
start_servers $(seq 1 12); wait_for_servers 0
"$lodestone" wallet resume --dir shop --timeout 60s & shop_pid=$!
"$lodestone" wallet resume --dir rival --timeout 60s; wait $shop_pid
owned_count=$(($(get_owned_count shop) + $(get_owned_count rival)))
[ $owned_count = 1 ] || fail "the shop and the rival own $owned_count coins of a payment of 1"

kill $server_pid; wait $server_pid; stop_servers $(seq 14 24); copy_server_0; start_servers 0
run_setup wallet receive payment-1 --dir shop --timeout 30s
# Servers 12 and 13 restart, because running peers would notice that the log of server 0 has become shorter.
stop_servers $(seq 0 13); restart_server_0 1; start_servers $(seq 12 24)
receive_payment payment-1 rival 5s && fail "two wallets saved one payment on 14 servers each"
is_control || has_taken_ballot 1 || abort_case "server 0 has not voted for the rival's second receive"
start_servers $(seq 1 11); receive_payment payment-1 rival 60s
[ $? = 4 ] || fail "the rival's receive does not end as taken"
echo "PASS: one wallet saved each payment"
