#!/bin/bash
# Runs commands with --json during an unfinished restore. Every line of standard error must be JSON. CONTROL=1 finishes the restore first.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
create_wallets payer
mint_coins payer 5
run_setup wallet backup payer.backup --dir payer
is_control || signal_servers STOP $(seq 0 12)
"$lodestone" wallet restore payer.backup --dir restored --timeout 2s >/dev/null 2>&1; exit_code=$?
signal_servers CONT $(seq 0 12)
is_control || [ $exit_code = 3 ] || abort_case "restore exits $exit_code, expected 3"
{
	"$lodestone" wallet send 99 --dir restored --yes --json
	"$lodestone" wallet resume --dir restored --json
} >/dev/null 2>errors.txt
cat errors.txt
plain_count=$(grep -vc '^{' errors.txt)
[ "$plain_count" = 0 ] || fail "$plain_count lines of standard error are not JSON"
echo "PASS: standard error has only JSON"
