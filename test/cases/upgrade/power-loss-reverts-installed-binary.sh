#!/usr/bin/env bash
# One operator of release v0.1.0, whose /usr/local/bin is on an ext4 file system of its own, follows "Upgrade all servers together".
# The machine loses power just after the new server's start. The operator repeats the procedure, and later follows "Revert an upgrade".
# Expected: the old release starts again. CONTROL=1 runs sync before the power loss.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
upgrade_procedure=$(get_runbook_block "Upgrade all servers together") revert_procedure=$(get_runbook_block "Revert an upgrade")
LODESTONE=$(build_release v0.1.0) || { echo "ERROR: cannot build v0.1.0"; exit 2; }
. "$support_directory/common.bash"
create_wallets owner; mint_coins owner 3
run_setup fleet down --dir fleet
trap 'stop_server; cd /; umount -l "$directory/bin"; rm -rf "$directory"' EXIT
server_directory=$directory/fleet/server-03 server_pid=
mkdir bin units current earlier; cp "$current_binary" current/lodestone; cp "$lodestone" earlier/lodestone
cp -r "$project_directory/deploy" current/; cp -r "$project_directory/deploy" earlier/
truncate -s 256M disk.img && mkfs.ext4 -q disk.img && mount -o loop disk.img bin || { echo "ERROR: cannot mount an ext4 image"; exit 2; }
cp earlier/lodestone bin/; sync -f bin
stop_server() { [ -z "$server_pid" ] || { kill "${1:--TERM}" "$server_pid"; wait "$server_pid"; } 2>/dev/null; server_pid=; }
# start_server returns 1 if the installed binary exits before it listens.
start_server() {
	bin/lodestone server run --dir "$server_directory" >server.log 2>&1 & server_pid=$!
	until grep -q listening server.log; do kill -0 "$server_pid" 2>/dev/null || return 1; sleep 0.05; done
}
# run_procedure ARCHIVE_DIRECTORY TEXT runs TEXT for server 3, without systemd, and stops at the first failure.
run_procedure() {
	local text=${2//\/var\/lib\/lodestone/$server_directory}
	text=${text//\/var\/backups\/lodestone/$directory/backups}; text=${text//\/usr\/local\/bin/$directory/bin}; text=${text//\/etc\/systemd\/system/$directory/units}
	stop_server
	(cd "$1" && PATH=$directory/bin:$PATH bash -ec "systemctl() { :; }; ${text//-o lodestone -g lodestone/}") || { echo "ERROR: the procedure in $1 failed"; exit 2; }
	start_server
}
run_procedure current "$upgrade_procedure" || { cat server.log; echo "ERROR: the new release does not start"; exit 2; }
[ "${CONTROL:-0}" != 1 ] || sync -f bin
# FS_IOC_SHUTDOWN with FS_SHUTDOWN_FLAGS_NOLOGFLUSH drops all that this file system has not written to its image.
python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("bin", os.O_RDONLY), 0x8004587d, struct.pack("I", 2))' || { echo "ERROR: cannot shut down the file system"; exit 2; }
stop_server -KILL
umount bin && mount -o loop disk.img bin || { echo "ERROR: cannot mount the image again"; exit 2; }
ls bin; start_server || { echo "after the power loss: $(tail -n 1 server.log)"; }
run_procedure current "$upgrade_procedure" || { cat server.log; echo "ERROR: the new release does not start after the rerun"; exit 2; }
run_procedure earlier "$revert_procedure" || fail "the rerun replaced the copy, and the old release refuses the reverted data: $(tail -n 1 server.log | tail -c 160)"
echo "PASS: the old release starts after the revert"
