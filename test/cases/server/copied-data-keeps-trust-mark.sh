#!/usr/bin/env bash
# Server 7 is trusted, and its data directory is copied before it starts. It serves, and later recovers from an empty disk, which abandons that copy.
# The copy then returns without `server restore`. Expected: the abandoned disk is discarded (docs/protocol.md, "Discarded disks").
# CONTROL=1 takes the copy before `server trust`.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
server_directory=fleet/server-07
copy_data() { cp -a $server_directory/data copy || abort_case "no copy"; }
run_server_once() { start_servers 7; wait_for_servers 7; stop_servers 7; }
create_wallets payer; mint_coins payer 3; stop_servers 7
! is_control || copy_data
run_setup server trust --dir $server_directory --yes
is_control || copy_data
run_server_once; rm -r $server_directory/data; run_server_once
rm -r $server_directory/data; mv copy $server_directory/data
: >$server_directory/server.log; start_servers 7; wait_for_servers 7
grep 'took a new incarnation' $server_directory/server.log || abort_case "no recovery"
grep -q 'discarded=true' $server_directory/server.log || fail "the abandoned copy kept the trust mark, and was not discarded"
echo "PASS: the abandoned copy was discarded"
