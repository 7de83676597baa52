#!/usr/bin/env bash
# One bit flips in the log file of a running server. The snapshot timer's command then runs twice.
# Expected: a snapshot fails or the server reports damage, or else `server restore` accepts a snapshot that was kept.
# CONTROL=1 leaves out the bit flip.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
create_wallets payer; mint_coins payer 50; run_setup wallet rotate --dir payer
snapshot_command=(server snapshot --dir fleet/server-03 --keep 2 backups)
run_setup "${snapshot_command[@]}"
[ "${CONTROL:-}" = 1 ] || python3 - fleet/server-03/data/log-* <<'END' || exit 2
import sys
with open(sys.argv[1], "r+b") as log_file:
    log_file.seek(100); flipped_byte = bytes([log_file.read(1)[0] ^ 1])
    log_file.seek(100); log_file.write(flipped_byte)
END
for _ in 1 2; do
	"$lodestone" "${snapshot_command[@]}" || { echo "PASS: the snapshot of damaged data failed"; exit 0; }
done
metrics=$(curl -sSf --noproxy '*' "http://$(get_status_address 3)/metrics") || { echo "ERROR: server 3 has no /metrics"; exit 2; }
grep -E '^lodestone_(store_damaged|snapshot_)' <<<"$metrics"
run_setup fleet down --dir fleet --server 3
for snapshot in backups/*; do
	"$lodestone" server restore --dir fleet/server-03 --yes "$snapshot" && { echo "PASS: $snapshot restores"; exit 0; }
done
fail "both snapshots exited 0 and removed the intact one; server restore refuses all $(ls backups | wc -l) that remain"
