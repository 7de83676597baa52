#!/bin/bash
# Server 0 signs a proposal, follows the runbook's "Replace a disk" with a snapshot, and is asked to sign another proposal
# with the same sequence number. It must refuse. CONTROL=1 restarts the server on its old disk.
support_directory=$(realpath "$(dirname "$0")/../support")
lacks_operator_keys=1
. "$support_directory/common.bash"
. "$support_directory/machines.bash"
server_directory=$(get_server_directory 0)
for name in first second; do write_registration "$name"; done
sign_registration first || { echo "ERROR: server 0 does not sign the first proposal"; exit 2; }
run_setup server snapshot --dir "$server_directory" --keep 2 snapshots
stop_server 0
if [ "${CONTROL:-0}" != 1 ]; then
	mv "$server_directory" old-disk
	install -d -m 700 "$server_directory"
	install -m 600 old-disk/identity.toml fleet/fleet.toml "$server_directory/"
	run_setup server restore --dir "$server_directory" --yes snapshots
fi
start_server 0; wait_for_servers 0
sign_registration second && fail "server 0 signed two proposals with sequence number 1"
echo "PASS: server 0 refused the second proposal"
