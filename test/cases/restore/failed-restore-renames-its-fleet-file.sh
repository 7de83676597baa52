#!/usr/bin/env bash
# A user puts fleet.toml into the new wallet directory, and restores a seed-only backup with --fleet naming that file. The disk fills.
# Expected: the same command line succeeds once there is space. CONTROL=1 keeps the --fleet file outside the directory.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets owner; mint_coins owner 3
run_setup wallet backup seed.txt --seed-only --dir owner
fleet_path=disk/wallet/fleet.toml
[ "${CONTROL:-0}" = 1 ] && fleet_path=fleet/fleet.toml
restore_wallet() { "$lodestone" wallet restore seed.txt --fleet "$fleet_path" --dir disk/wallet >restore.log 2>&1; }
mkdir disk
for size_kib in $(seq 8 4 400); do
	mount -t tmpfs -o "size=${size_kib}k,mode=700" tmpfs disk && mkdir disk/wallet && cp fleet/fleet.toml disk/wallet/ || { echo "ERROR: cannot prepare the disk"; exit 2; }
	restore_wallet && { umount disk; echo "PASS: the rerun finished the restore after every full disk below $size_kib KiB"; exit 0; }
	mount -o remount,size=10m disk
	restore_wallet; exit_code=$?
	file_names=$(ls disk/wallet | xargs); umount disk
	[ $exit_code = 0 ] || fail "after a full disk of $size_kib KiB, the rerun exits $exit_code: $(cat restore.log); the directory has $file_names"
done
echo "ERROR: the restore does not fit in 400 KiB"; exit 2
