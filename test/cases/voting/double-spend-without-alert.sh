#!/usr/bin/env bash
# Past the rollback bound, a second wallet saves a payment, and moves the coins on before the 6 holders of the first record return.
# A log line or `fleet status` must then report the conflict. The control leaves out the onward transfer.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop rival; mint_coins payer 3; sleep 1
for index in $(seq 0 18); do run_setup server snapshot --dir "$(get_server_directory "$index")" "snapshot-$index"; done
send_payment payer 3 payment; run_setup wallet receive payment --dir shop; sleep 1
run_setup fleet down --dir fleet
for index in $(seq 0 18); do rm -r "$(get_server_directory "$index")/data"; cp -a "snapshot-$index" "$(get_server_directory "$index")/data"; run_server "$index"; done
"$lodestone" wallet receive payment --dir rival --timeout 30s || abort_case "no second wallet saved the payment"
is_control || run_setup wallet rotate --dir rival
run_setup fleet up --dir fleet
has_alert() { grep -q 'rollback bound exceeded' fleet/server-*/server.log; }
wait_until 60 has_alert && { echo "PASS: the conflict is logged"; exit 0; }
"$lodestone" wallet repair --dir rival | tail -n 1; "$lodestone" wallet check --dir shop
has_alert || ! "$lodestone" fleet status --dir fleet >status.log || { tail -n 2 status.log; fail "two wallets saved one payment, no server logs an alert, and fleet status exits 0"; }
echo "PASS: the conflict is reported"
