#!/usr/bin/env bash
# Server 0 has its directory on ext4. Its operator runs "Enact a proposal" of docs/runbook.md, all servers adopt the succession,
# and server 0 then loses power, before the kernel's writeback. Expected: it starts again. CONTROL=1 runs sync before the power loss.
support_directory=$(realpath "$(dirname "$0")/../support")
enact_block=$(sed -n '/^### Enact a proposal/,/^Publish/p' docs/runbook.md | sed -n '/^```sh$/,/^```$/{/^```/!p}')
[ -n "$enact_block" ] || { echo "ERROR: docs/runbook.md has no commands under Enact a proposal"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
lodestone() { "$lodestone" "$@"; }
server_directory=$directory/$(get_server_directory 0)
trap 'jobs -p | xargs -r kill; wait; cd /; umount -l "$server_directory"; rm -rf "$directory"' EXIT
stop_server 0; mv "$server_directory" original; mkdir "$server_directory"
truncate -s 64M disk.img && mkfs.ext4 -q disk.img && mount -o loop disk.img "$server_directory" || { echo "ERROR: cannot mount an ext4 image"; exit 2; }
cp -a original/. "$server_directory"; sync -f "$server_directory"; start_server 0; wait_for_servers 0
run_setup fleet mint-key new-mint; write_proposal work --mint-public new-mint/mint-public.toml
for index in $(seq 1 19); do
	sign_as_operator "$index" "$(jq -r .fingerprint work/proposal.json)" work/proposal.toml "work/signature-$index.toml"
done
(cd work; set -e; eval "${enact_block//\/var\/lib\/lodestone/$server_directory}") || { echo "ERROR: the runbook's commands failed"; exit 2; }
for index in $(seq 0 24); do wait_until 20 has_sequence "$index" 1 || { echo "ERROR: server $index has not adopted the succession"; exit 2; }; done
[ "${CONTROL:-0}" != 1 ] || sync -f "$server_directory"
# FS_IOC_SHUTDOWN with FS_SHUTDOWN_FLAGS_NOLOGFLUSH drops all that this file system has not written to its image.
python3 -c 'import fcntl, os, struct, sys; fcntl.ioctl(os.open(sys.argv[1], os.O_RDONLY), 0x8004587d, struct.pack("I", 2))' "$server_directory" ||
	{ echo "ERROR: cannot shut down the file system"; exit 2; }
kill -KILL "${server_pids[0]}"; wait "${server_pids[0]}" 2>/dev/null
umount "$server_directory" && mount -o loop disk.img "$server_directory" || { echo "ERROR: cannot mount the image again"; exit 2; }
wc -c "$server_directory/fleet.toml" "$server_directory/data/adopted-fleet.toml"
start_server 0 --runtime-dir "$directory/rebooted"; wait_for_start 0
is_serving 0 || { wait "${server_pids[0]}"; exit_code=$?; tail -n 1 server-0.log; fail "after a power loss, server 0 exits $exit_code with a fleet.toml of $(wc -c <"$server_directory/fleet.toml") bytes"; }
echo "PASS: server 0 serves after the power loss"
