#!/usr/bin/env bash
# After a succession, `server snapshot` writes to a backup disk that has space for the coins, and not for adopted-fleet.toml.
# Expected: the failed snapshot removes its files (docs/storage.md), so that its rerun succeeds once there is space. CONTROL=1 leaves out the succession.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
trap 'jobs -p | xargs -r kill; wait; cd /; umount -l "$directory/backups"; rm -rf "$directory"' EXIT
take_snapshot() { "$lodestone" server snapshot --dir fleet/server-24 "$1"; }
create_wallets owner; mint_coins owner 10
if [ "${CONTROL:-0}" != 1 ]; then
	run_setup fleet mint-key new-mint; write_proposal work --mint-public new-mint/mint-public.toml; enact_proposal work $(seq 0 18)
	wait_until 20 has_sequence 24 1 || { echo "ERROR: server 24 has not adopted the succession"; exit 2; }
fi
mkdir backups; mount -t tmpfs tmpfs backups || { echo "ERROR: cannot mount a tmpfs"; exit 2; }
for size_kib in $(seq 4 4 2000); do
	mount -o remount,size=${size_kib}k backups
	take_snapshot backups/snapshot >snapshot.log 2>&1 && { echo "PASS: no failed snapshot left a file"; exit 0; }
	[ -n "$(ls backups)" ] || continue
	cat snapshot.log; files=$(echo $(ls backups/snapshot)); mount -o remount,size=100m backups
	take_snapshot backups/snapshot; rerun_exit_code=$?
	stop_server 24; rm -r fleet/server-24/data; cp owner/fleet.toml fleet/server-24/fleet.toml
	"$lodestone" server restore --dir fleet/server-24 --yes backups/snapshot
	fail "the failed snapshot left $files; its rerun with free space exits $rerun_exit_code, and its restore beside an outdated fleet file exits $?"
done
echo "ERROR: no snapshot succeeded"; exit 2
