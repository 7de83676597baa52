#!/usr/bin/env bash
# etcd-io/etcd#18340: one bit of a running server's segment file flips on its data disk. The snapshot timer then runs twice.
# Expected: `server snapshot --keep 2` fails, or writes a snapshot that restores. Either way a restorable snapshot remains.
# CONTROL=1 flips no bit.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
server_flags=(--dir fleet/server-07 --fleet fleet/fleet.toml)
has_segment() { compgen -G 'fleet/server-07/data/segment-????????' >/dev/null && grep -q 'checkpoint written' fleet/server-07/server.log; }
create_wallets payer
run_setup mint 5000 --dir payer --key fleet/mint-key.toml --yes --timeout 120s
# Rotations grow the log until the server writes a checkpoint, and so a segment file.
for _ in $(seq 60); do has_segment && break; run_setup wallet rotate --dir payer --timeout 120s; done
wait_until 30 has_segment || { echo "ERROR: server 7 wrote no checkpoint"; exit 2; }
for _ in 1 2; do run_setup server snapshot "${server_flags[@]}" --keep 2 backups; done
[ "${CONTROL:-}" = 1 ] || python3 - fleet/server-07/data/segment-00000000 <<'PYTHON'
import os, sys
with open(sys.argv[1], "r+b") as segment:
    offset = os.path.getsize(sys.argv[1]) // 2
    segment.seek(offset); value = segment.read(1)[0]
    segment.seek(offset); segment.write(bytes([value ^ 1]))
PYTHON
snapshot_statuses=
for _ in 1 2; do "$lodestone" server snapshot "${server_flags[@]}" --keep 2 backups >>snapshot.log 2>&1; snapshot_statuses+=" $?"; done
metrics=$(curl -sS --noproxy '*' "http://$(get_status_address 7)/metrics" | grep -E '^lodestone_(snapshot_failures_total|store_damaged|checkpoint_failures_total)' | xargs)
run_setup fleet down --dir fleet --server 7
for snapshot in backups/*; do
	if "$lodestone" server restore "${server_flags[@]}" --data-dir replacement-disk --yes "$snapshot" >restore.log 2>&1; then
		echo "PASS: $snapshot restores (snapshot exit codes:$snapshot_statuses)"; exit 0
	fi
done
fail "the snapshots exited with$snapshot_statuses and removed both intact ones; none of the $(ls backups | wc -l) that remain restores; metrics: $metrics; $(cat restore.log)"
