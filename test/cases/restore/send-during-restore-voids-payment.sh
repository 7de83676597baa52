#!/usr/bin/env bash
# A wallet of 10 coins pays 3 after its backup. Its restore is interrupted by an outage, and it then pays 3 to another payee.
# That send may be refused until the restored coins are rotated, and both payees must be able to claim theirs.
# The control finishes the restore first.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer first-payee second-payee; mint_coins payer 10
run_setup wallet backup payer.backup --dir payer; send_payment payer 3 first; rm -r payer
signal_servers STOP $(seq 0 24)
"$lodestone" wallet restore payer.backup --dir payer --timeout 1s >/dev/null 2>&1; exit_code=$?
signal_servers CONT $(seq 0 24)
[ $exit_code = 3 ] || abort_case "the restore during the outage exits $exit_code, expected 3"
is_control && run_setup wallet resume --dir payer
"$lodestone" wallet send 3 --dir payer --out second --yes; exit_code=$?
[ $exit_code = 0 ] || [ $exit_code = 14 ] || fail "the send exits $exit_code, expected 0, or 14 for restored coins"
[ $exit_code = 14 ] || run_setup wallet receive second --dir second-payee
"$lodestone" wallet receive first --dir first-payee || fail "the restored wallet voided the first payment, although it had 7 other coins"
if [ $exit_code = 14 ]; then
	"$lodestone" wallet rotate --restored --yes --dir payer # It reports the first payment's coins as taken.
	send_payment payer 3 second; run_setup wallet receive second --dir second-payee
fi
owned_count=$(get_owned_count payer)
[ "$owned_count" = 4 ] || fail "the payer owns $owned_count coins, expected 4"
echo "PASS: both payments were claimed"
