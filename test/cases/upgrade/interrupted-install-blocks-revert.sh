#!/usr/bin/env bash
# One operator of release v0.2.0 follows "Upgrade all servers together". The file system of /usr/local/bin fills up during
# `install`, and the procedure stops there. The operator frees the space and follows "Revert an upgrade".
# Expected: the old binary is installed again, and the procedure reaches its start. CONTROL=1 gives `install` enough space.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
upgrade_procedure=$(get_runbook_block "Upgrade all servers together") revert_procedure=$(get_runbook_block "Revert an upgrade")
LODESTONE=$(build_release v0.2.0) || { echo "ERROR: cannot build v0.2.0"; exit 2; }
. "$support_directory/common.bash"
create_wallets owner; mint_coins owner 3
mkdir bin current earlier; cp "$current_binary" current/lodestone; cp "$lodestone" earlier/lodestone
size=$(($(stat -c %s earlier/lodestone) + 4096)); [ "${CONTROL:-0}" = 1 ] && size=200M
mount -t tmpfs -o "size=$size" tmpfs bin && cp earlier/lodestone bin/ || { echo "ERROR: cannot mount a tmpfs"; exit 2; }
# run_procedure ARCHIVE_DIRECTORY TEXT runs TEXT for server 3, without its systemd units, and stops at the first failure.
run_procedure() {
	local text=${2//\/var\/lib\/lodestone/$directory/fleet/server-03}
	text=${text//\/var\/backups\/lodestone/$directory/backups}; text=${text//\/usr\/local\/bin/$directory/bin}
	text=$(grep -v /etc/systemd <<<"${text//-o lodestone -g lodestone/}")
	(cd "$1" && PATH=$directory/bin:$PATH bash -ec "systemctl() { [ \$1 != stop ] || '$lodestone' fleet down --dir '$directory/fleet' --server 3; }; $text")
}
run_procedure current "$upgrade_procedure"; echo "the upgrade exits $?"
mount -o remount,size=200M bin
run_procedure earlier "$revert_procedure"; exit_code=$?
cmp -s earlier/lodestone bin/lodestone; difference=$?
umount --lazy bin
[ $exit_code = 0 ] && [ $difference = 0 ] || fail "the revert exits $exit_code, and leaves the server stopped without a working binary"
echo "PASS: the revert installs the old binary"
