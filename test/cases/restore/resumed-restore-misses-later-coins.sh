#!/usr/bin/env bash
# A restore fails, so its user keeps the old wallet, which receives a payment. The old wallet then stops, and the restore is repeated.
# If that exits 0, the new wallet must have those coins.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD; . "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets customer old shop; mint_coins customer 5
# A fleet of production size has several scan ranges.
mint_coins_from old 3 20000000; run_setup wallet backup old.backup --dir old
# One coin is in mid-transfer while only 13 servers run, which makes the first restore fail.
send_payment old 1 outgoing
stop_servers {12..24}; queue_ballots shop outgoing {0..11}; start_servers 12
if ! is_control; then
	"$lodestone" wallet restore old.backup --dir new; exit_code=$?
	[ $exit_code = 3 ] || abort_case "the first restore exits $exit_code, expected 3"
fi
start_servers {13..24}; run_setup wallet resume --dir shop --timeout 30s
send_payment customer 5 incoming; run_setup wallet receive incoming --dir old
"$lodestone" wallet restore old.backup --dir new || abort_case "the last restore failed"
owned_count=$(get_owned_count new)
[ "$owned_count" = 7 ] || fail "restore exits 0 with $owned_count of the 7 coins that were saved before it started"
echo "PASS: the restore has every coin"
