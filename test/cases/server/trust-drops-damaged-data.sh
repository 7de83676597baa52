#!/usr/bin/env bash
# `server trust` runs on a stopped server whose manifest has one flipped bit.
# Expected: the damage is reported, by that command or by the next start (metric lodestone_store_damaged).
# CONTROL=1 leaves out `server trust`.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
create_wallets payer; mint_coins payer 50
run_setup fleet down --dir fleet --server 3
python3 - fleet/server-03/data/manifest <<'END' || exit 2
import sys
with open(sys.argv[1], "r+b") as manifest:
    manifest.seek(20); flipped_byte = bytes([manifest.read(1)[0] ^ 1])
    manifest.seek(20); manifest.write(flipped_byte)
END
get_data_size() { cat fleet/server-03/data/log-* | wc -c; }
initial_size=$(get_data_size)
: >trust.log
if [ "${CONTROL:-}" != 1 ]; then
	"$lodestone" server trust --dir fleet/server-03 --yes >trust.log 2>&1 || { cat trust.log; echo "PASS: server trust refused the damaged data"; exit 0; }
	cat trust.log
	grep -qi -e damage -e corrupt trust.log && { echo "PASS: server trust reported the damage"; exit 0; }
fi
trusted_size=$(get_data_size)
run_setup fleet up --dir fleet --server 3
metrics=$(curl -sSf --noproxy '*' "http://$(get_status_address 3)/metrics") || { echo "ERROR: server 3 has no /metrics"; exit 2; }
grep -E '^lodestone_(store_damaged|discarded_disk|fractured_coins)' <<<"$metrics"
grep -qx 'lodestone_store_damaged 1' <<<"$metrics" ||
	fail "server trust exited 0 and replaced $initial_size log bytes by $trusted_size; no output, log line or metric reports the damage"
echo "PASS: the server reported the damage"
