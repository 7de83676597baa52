#!/usr/bin/env bash
# After a payment, 22 servers return to earlier snapshots at once. The coins must wait for the operators, and belong
# to the payee after four of them have run 'server adopt'.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 3; send_payment payer 3 payment
for index in $(seq 0 21); do run_setup server snapshot --dir "$(get_server_directory "$index")" "snapshot-$index"; done
run_setup wallet receive payment --dir shop
for index in 22 23 24; do wait_until 30 has_generation "$index" 2 2 || abort_case "server $index has no record of the payment"; done
stop_servers $(seq 0 21)
"$lodestone" server adopt --dir "$(get_server_directory 0)" --yes; [ $? = 1 ] || fail "a stopped server takes the order"
for index in $(seq 0 21); do rm -r "$(get_server_directory "$index")/data"; cp -a "snapshot-$index" "$(get_server_directory "$index")/data"; done
run_setup fleet up --dir fleet
"$lodestone" wallet cancel payment --dir payer --yes --timeout 3s; exit_code=$?
[ $exit_code = 3 ] || fail "cancel exits $exit_code before the order, expected 3"
"$lodestone" server adopt --dir "$(get_server_directory 0)" </dev/null; [ $? = 2 ] || fail "the order needs no confirmation"
! has_generation 0 2 2 || fail "server 0 has adopted the record without an order"
for index in 0 1 2 3; do
	fenced_count=$("$lodestone" server adopt --dir "$(get_server_directory "$index")" --yes --json | jq .fenced_coins)
	[ "$fenced_count" = 3 ] || fail "server $index reports '$fenced_count' fenced coins, expected 3"
done
for index in $(seq 0 24); do wait_until 60 has_generation "$index" 2 2 || fail "server $index has not adopted the record"; done
"$lodestone" wallet cancel payment --dir payer --yes --timeout 60s; exit_code=$?
[ $exit_code = 4 ] || fail "cancel exits $exit_code after the order, expected 4"
"$lodestone" wallet rotate --dir shop --timeout 60s || fail "the payee cannot move its coins"
echo "PASS: the coins waited, and stayed with the payee"
