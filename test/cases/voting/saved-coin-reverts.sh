#!/usr/bin/env bash
# A payment is saved on 14 servers. Eight of them are restored from earlier snapshots while the other six are down, and those then return.
# Nobody else claims the payment. The payee must be able to spend its saved coins, after a repair and a repeated receive if need be.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop supplier; mint_coins payer 3; send_payment payer 3 payment; sleep 1
restored_servers=$(seq 0 7); is_control && restored_servers=$(seq 0 5)
for index in $restored_servers; do run_setup server snapshot --dir "$(get_server_directory "$index")" "snapshot-$index"; done
stop_servers $(seq 14 24); run_setup wallet receive payment --dir shop; sleep 1
stop_servers $(seq 0 13); start_servers $(seq 14 24)
for index in $restored_servers; do rm -r "$(get_server_directory "$index")/data"; cp -a "snapshot-$index" "$(get_server_directory "$index")/data"; done
for index in $(seq 0 7); do run_server "$index"; done; sleep 8
run_setup fleet up --dir fleet; sleep 20
"$lodestone" wallet repair --dir shop; "$lodestone" wallet receive payment --dir shop; "$lodestone" wallet repair --dir shop | tail -n 1
echo "servers with an alert: $(grep -l 'rollback bound exceeded' fleet/server-*/server.log | wc -l)"
"$lodestone" wallet send 3 --dir shop --out onward --yes && "$lodestone" wallet receive onward --dir supplier --timeout 20s || {
	"$lodestone" wallet cancel payment --dir payer --yes --timeout 20s
	fail "the payee cannot spend its 3 saved coins with all 25 servers serving"
}
echo "PASS: the payee spent its saved coins"
