#!/usr/bin/env bash
# The issuer runs "The mint key has leaked" of docs/runbook.md on ext4, loses power before the kernel's writeback, and repeats the procedure.
# Expected: the new key mints after the succession. CONTROL=1 runs sync before the power loss.
support_directory=$(realpath "$(dirname "$0")/../support")
leak_block=$(sed -n '/^### The mint key has leaked/,/^### Sign/p' docs/runbook.md | sed -n '/^```sh$/,/^```$/{/^```/!p}')
[ -n "$leak_block" ] || { echo "ERROR: docs/runbook.md has no commands under The mint key has leaked"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
lodestone() { "$lodestone" "$@"; }
trap 'jobs -p | xargs -r kill; wait; cd /; umount -l "$directory/work"; rm -rf "$directory"' EXIT
create_wallets issuer; mint_coins issuer 5; mkdir work
truncate -s 64M disk.img && mkfs.ext4 -q disk.img && mount -o loop disk.img work || { echo "ERROR: cannot mount an ext4 image"; exit 2; }
mkdir work/mint; cp -p fleet/mint-key.toml work/mint/; cp fleet/fleet.toml work/; sync -f work
run_procedure() { (cd work; set -e; eval "$leak_block") >procedure.log 2>&1 || { cat procedure.log; echo "ERROR: the runbook's commands failed"; exit 2; }; }
run_procedure
[ "${CONTROL:-0}" != 1 ] || sync -f work
# FS_IOC_SHUTDOWN with FS_SHUTDOWN_FLAGS_NOLOGFLUSH drops all that this file system has not written to its image.
python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("work", os.O_RDONLY), 0x8004587d, struct.pack("I", 2))' || { echo "ERROR: cannot shut down the file system"; exit 2; }
umount work && mount -o loop disk.img work || { echo "ERROR: cannot mount the image again"; exit 2; }
run_procedure
write_proposal succession --mint-public work/new-mint/mint-public.toml; enact_proposal succession $(seq 0 18)
for index in $(seq 0 24); do wait_until 20 has_sequence "$index" 1 || { echo "ERROR: server $index has not adopted the succession"; exit 2; }; done
cp fleet/fleet.toml issuer/fleet.toml
"$lodestone" mint 1 --dir issuer --key work/new-mint/mint-key.toml --yes || fail "mint exits $? with a key of $(wc -c <work/new-mint/mint-key.toml) bytes"
echo "PASS: the new key mints"
