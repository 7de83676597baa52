#!/bin/bash
# Restores a backup that has a keyed send into a directory that holds an earlier restore of the same wallet, and repeats the send.
# A restore that exits 0 must keep the idempotency keys of its backup. CONTROL=1 leaves the earlier restore out.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
create_wallets payer payee
mint_coins payer 10
run_setup wallet backup monday.backup --dir payer
is_control || run_setup wallet restore monday.backup --dir standby
run_setup wallet send 3 --dir payer --out first.txt --yes --idempotency-key order-17
run_setup wallet receive first.txt --dir payee
run_setup wallet send 2 --dir payer --out unclaimed.txt --yes
run_setup wallet backup friday.backup --dir payer
rm -r payer
"$lodestone" wallet restore friday.backup --dir standby || { echo "PASS: restore refused the directory with exit code $?"; exit 0; }
echo "balance: $("$lodestone" wallet balance --dir standby --json)"
"$lodestone" wallet history --dir standby
close_gap standby
"$lodestone" wallet send 3 --dir standby --out repeat.txt --yes --idempotency-key order-17 || { echo "PASS: the repeated send was refused"; exit 0; }
"$lodestone" wallet receive repeat.txt --dir payee
owned_count=$(get_owned_count payee)
[ "$owned_count" = 3 ] || fail "restore exited 0 without the history of its backup; key order-17 paid again, and the payee owns $owned_count coins, expected 3"
echo "PASS: key order-17 returned the first payment"
