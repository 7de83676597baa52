#!/usr/bin/env bash
# Server 0 signs a proposal by "Register operator keys", moves to a new machine by "Move a server to a new address", and loses its data disk
# before the timer's first snapshot there. After "Replace a disk" it is asked to sign another proposal with the same sequence number.
# Expected: it refuses, because only one of its two disks was lost. CONTROL=1 leaves out the move.
support_directory=$(realpath "$(dirname "$0")/../support")
lacks_operator_keys=1
. "$support_directory/earlier_release.bash"
copy_command=$(sed -n '/^## Register operator keys/,/^## Add, renew/p' docs/runbook.md | grep -E '^(cp|sync) ')
replace_command=$(sed -n '/^## Replace a disk/,/^## Restart/p' docs/runbook.md | grep -F 'signed-')
# The commands of the move, other than those for systemd and the address, which stays the same here.
move_commands=$(sed -n '/^## Move a server/,/^### /p' docs/runbook.md | sed -n '/^```sh$/,/^```$/p' | grep -F 'signed-')
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
server_directory=$(get_server_directory 0) backup_directory=old-backups
run_commands() { local text=${1//\/var\/lib\/lodestone/$server_directory}; eval "${text//\/var\/backups\/lodestone/$backup_directory}"; }
for name in first second; do write_registration "$name"; done
mkdir old-backups new-backups; cp "$server_directory/identity.toml" .
sign_registration first && run_commands "$copy_command" || { echo "ERROR: server 0 does not sign the first proposal"; exit 2; }
if [ "${CONTROL:-0}" != 1 ]; then
	stop_server 0
	mv "$server_directory" old-machine; cp -a old-machine "$server_directory"; rm -rf old-machine
	backup_directory=new-backups; run_commands "$move_commands"
	start_server 0; wait_for_servers 0
fi
stop_server 0; rm -rf "$server_directory"
install -d -m 700 "$server_directory"; install -m 600 identity.toml fleet/fleet.toml "$server_directory/"
run_commands "$replace_command"
start_server 0; wait_for_servers 0
sign_registration second && fail "server 0 signed two proposals with sequence number 1"
echo "PASS: server 0 refused the second proposal"
