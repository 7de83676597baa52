#!/usr/bin/env bash
# After a payment, 24 servers return to earlier snapshots at once. The payee must keep its coins. CONTROL=1 restores 6 servers.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 3; send_payment payer 3 payment; sleep 1
restored_servers=$(seq 0 23); is_control && restored_servers=$(seq 0 5)
for index in $restored_servers; do run_setup server snapshot --dir "$(get_server_directory "$index")" "snapshot-$index"; done
run_setup wallet receive payment --dir shop
wait_until 30 has_generation 24 2 2 || abort_case "server 24 has no record of the payment"
stop_servers $restored_servers
for index in $restored_servers; do rm -r "$(get_server_directory "$index")/data"; cp -a "snapshot-$index" "$(get_server_directory "$index")/data"; done
run_setup fleet up --dir fleet
"$lodestone" wallet cancel payment --dir payer --yes --timeout 60s; exit_code=$?
[ $exit_code != 0 ] || fail "the payer took back 3 coins that the payee had saved"
[ $exit_code = 4 ] || abort_case "cancel exits $exit_code, expected 0 or 4"
echo "PASS: the coins stayed with the payee"
