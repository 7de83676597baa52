#!/usr/bin/env bash
# Three wallets present one payment during partitions, and get 12, 11 and 1 votes. Server 24 is down, so only the first can have won.
# With 24 servers serving, one of the wallets must save the payment. The control starts server 24.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer first second third; mint_coins payer 1; send_payment payer 1 payment; sleep 1
run_setup fleet down --dir fleet
cast_votes first payment $(seq 0 11); cast_votes second payment $(seq 12 22); cast_votes third payment 23
if is_control; then start_servers $(seq 0 24); else start_servers $(seq 0 23); fi
exit_codes=()
for name in first second third; do
	"$lodestone" wallet resume --dir "$name" --timeout 20s && { echo "PASS: $name saved the payment"; exit 0; }
	exit_codes+=($?)
done
"$lodestone" wallet check --dir payer
fail "no wallet saves the payment in 60 s with 24 servers serving; the exit codes are ${exit_codes[*]}"
