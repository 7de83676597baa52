#!/usr/bin/env bash
# On ext4 with 128-byte inodes, which have no birth time, the wallet's files are deleted and copied back from an older copy
# after a reboot. The new wallet.db reuses the inode, and must still begin a gap. CONTROL=1 uses 256-byte inodes.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/faults.bash"
inode_size=128; is_control && inode_size=256
mkdir volume; truncate -s 16M disk.img
mkfs.ext4 -q -I $inode_size disk.img && mount -o loop disk.img volume || abort_case "cannot mount an ext4 image"
create_wallets volume/payer; mint_coins volume/payer 3
cp -a volume/payer older; inode=$(stat -c %i volume/payer/wallet.db)
run_setup wallet send 3 --dir volume/payer --yes
rm -rf /dev/shm/lodestone-wallets-*
cp older/wallet.db.commits volume/payer/
rm volume/payer/wallet.db; sync -f volume
for attempt in $(seq 100); do
	cp older/wallet.db "volume/payer/copy-$attempt"
	[ "$(stat -c %i "volume/payer/copy-$attempt")" != "$inode" ] || { mv "volume/payer/copy-$attempt" volume/payer/wallet.db; break; }
done
[ -e volume/payer/wallet.db ] || abort_case "no copy has got inode $inode"
cause=$("$lodestone" wallet gap --dir volume/payer --json | jq -r .cause)
umount volume
[ "$cause" = copy ] || fail "the gap has the cause $cause, expected copy"
echo "PASS: the copy has begun a gap"
