#!/bin/bash
# A `receive` exits 3 in an outage. The `resume` that finishes it is killed at its output, and is run again.
# That rerun must report the coins. CONTROL=1 leaves out the killed run.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
create_wallets payer payee
mint_coins payer 3
send_payment payer 3 payment.txt
stop_servers $(seq 0 12)
"$lodestone" wallet receive payment.txt --dir payee --timeout 1s >/dev/null 2>&1; exit_code=$?
[ $exit_code = 3 ] || abort_case "receive exits $exit_code during the outage, expected 3"
start_servers $(seq 0 12)
is_control || run_with_closed_stdout "$lodestone" wallet resume --dir payee --json
"$lodestone" wallet resume --dir payee --json >resume.json; exit_code=$?
cat resume.json
[ "$(jq '.coins | length' resume.json)" = 3 ] || fail "the rerun of a killed resume exits $exit_code and reports none of the 3 coins; the wallet owns $(get_owned_count payee)"
echo "PASS: resume reported 3 coins"
