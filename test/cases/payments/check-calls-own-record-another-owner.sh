#!/usr/bin/env bash
# The servers finish a `cancel` after the command has timed out. Expected: `check` does not call the wallet's own record another owner's.
# CONTROL=1 resumes the `cancel` first.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer; mint_coins payer 1; send_payment payer 1 payment.txt
signal_servers STOP {0..24}
"$lodestone" wallet cancel --all --dir payer --yes --timeout 1s; exit_code=$?
signal_servers CONT {0..24}
[ $exit_code = 3 ] || abort_case "cancel exits $exit_code while the servers are paused, expected 3"
wait_until 20 has_generation 0 0 2 || abort_case "server 0 has not confirmed the cancel"
! is_control || run_setup wallet resume --dir payer
"$lodestone" wallet check --dir payer | tee check.log
grep -q Legend check.log || abort_case "check printed no legend"
! grep -q 'another owner' check.log || fail "check calls the wallet's own record another owner"
echo "PASS: check names no other owner"
