#!/usr/bin/env bash
# Server 7 is trusted, and its snapshot timer fires while it waits for its peers. It then serves, and later recovers from an empty disk, which abandons that snapshot.
# The snapshot is then restored. Expected: the abandoned disk is discarded (docs/protocol.md, "Discarded disks"). CONTROL=1 takes the snapshot once the server serves.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
server_directory=fleet/server-07 peers=$(seq 8 24)
take_snapshot() { "$lodestone" server snapshot --dir $server_directory --runtime-dir "$directory/rebooted" "$directory/snapshot"; }
create_wallets payer; mint_coins payer 3; stop_servers 7
run_setup server trust --dir $server_directory --yes
signal_servers STOP $peers; run_server 7 --runtime-dir "$directory/rebooted"
is_control || wait_until 10 take_snapshot || abort_case "no snapshot during the recovery"
signal_servers CONT $peers; wait_for_servers 7
! is_control || take_snapshot || abort_case "no snapshot"
kill $server_pid; wait $server_pid; rm -r $server_directory/data; start_servers 7; wait_for_servers 7; stop_servers 7
run_setup server restore --dir $server_directory --yes snapshot
: >$server_directory/server.log; start_servers 7; wait_for_servers 7
grep 'took a new incarnation' $server_directory/server.log || abort_case "no recovery"
grep -q 'discarded=true' $server_directory/server.log || fail "the abandoned snapshot kept the trust mark, and was not discarded"
echo "PASS: the abandoned snapshot was discarded"
