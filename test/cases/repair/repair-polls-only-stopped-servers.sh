#!/usr/bin/env bash
# The disks of servers 11 to 24 are replaced, at most 6 at a time, while a wallet is closed. Servers 0 to 10 then stop, and the wallet runs `check`.
# Expected: `repair` gives its coins' ANs to the 14 serving servers within two runs. CONTROL=1 leaves servers 0 to 10 running.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
replace_disks() { local index; stop_servers "$@"; for index; do rm -r "$(get_server_directory "$index")/data"; done; start_servers "$@"; }
count_repaired_servers() { local index; for index in $(seq 11 24); do get_coin_state "$index" 0; done | jq -s 'map(select(.has_an)) | length'; }
create_wallets owner; mint_coins owner 3
replace_disks $(seq 11 16); replace_disks $(seq 17 22); replace_disks 23 24
is_control || stop_servers $(seq 0 10)
"$lodestone" wallet check --dir owner >check.log 2>&1; exit_code=$?
[ $exit_code = 5 ] || abort_case "check exits $exit_code, expected 5"
for attempt in 1 2; do
	"$lodestone" wallet repair --dir owner 2>&1
	repaired_count=$(count_repaired_servers)
	[ "$repaired_count" = 14 ] && { echo "PASS: repair $attempt gave the ANs to all 14 servers"; exit 0; }
done
fail "after two repairs, $repaired_count of 14 serving servers have the AN"
