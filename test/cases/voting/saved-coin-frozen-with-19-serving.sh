#!/usr/bin/env bash
# A payment needs 14 servers, and a restore 13. A payee saves 3 coins while servers 0 to 6 are down. Servers 19 to 24 stop,
# and 0 to 6 return, so 19 serve and none has lost data. The payee must be able to spend those coins and to restore
# its wallet. CONTROL=1 keeps server 19 running, so that 13 servers have the coins' record.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer payee shop; mint_coins payer 3; mint_coins payee 100
run_setup wallet backup backup --dir payee
send_payment payer 3 first-payment
run_setup fleet down --dir fleet --server "$(seq -s, 0 6)"
run_setup wallet receive first-payment --dir payee --timeout 60s
sleep 3 # The servers complete the transfer.
first_stopped_index=19
[ "${CONTROL:-0}" != 1 ] || first_stopped_index=20
run_setup fleet down --dir fleet --server "$(seq -s, $first_stopped_index 24)"
run_setup fleet up --dir fleet --server "$(seq -s, 0 6)"
sleep 20 # Anti-entropy runs.
"$lodestone" wallet check --dir payee --coins 0-2
"$lodestone" wallet restore backup --dir restored --timeout 30s; restore_exit_code=$?
run_setup wallet send --coins 0-2 --dir payee --out second-payment --yes
"$lodestone" wallet receive second-payment --dir shop --timeout 30s; receive_exit_code=$?
summary="with $first_stopped_index servers serving, restore exits $restore_exit_code and the receive of the saved coins exits $receive_exit_code"
[ $restore_exit_code = 0 ] && [ $receive_exit_code = 0 ] || fail "$summary, expected 0 and 0"
echo "PASS: $summary"
