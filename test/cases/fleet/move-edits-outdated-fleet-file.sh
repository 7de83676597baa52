#!/usr/bin/env bash
# Operator 7 installs a published fleet file after a succession has made it outdated; the running server ignores it.
# Later that operator follows "Move a server to a new address" on the same machine.
# Expected: the server serves at the new address. CONTROL=1 installs the current file.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
edit_command=$(get_runbook_block "Move a server to a new address" | grep -v '^systemctl')
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
cp fleet/fleet.toml published.toml
run_setup fleet mint-key new-mint; write_proposal proposal --mint-public new-mint/mint-public.toml
enact_proposal proposal $(list_signers 7)
wait_until 30 has_sequence 7 1 || { echo "ERROR: server 7 did not adopt the succession"; exit 2; }
[ "${CONTROL:-0}" = 1 ] && cp fleet/fleet.toml published.toml
install -m 644 published.toml fleet/server-07/fleet.toml; sleep 3
stop_server 7
lodestone() { "$lodestone" "$@"; }
host=${server_hosts[7]} new_host=127.0.2.8
eval "${edit_command//\/var\/lib\/lodestone/fleet/server-07}" || { echo "ERROR: the runbook's edit failed"; exit 2; }
server_hosts[7]=$new_host
start_server 7
wait_until 15 is_serving 7 || {
	grep -E 'msg=listening|outdated' server-7.log | tail -n 2
	fail "server 7 does not serve at $new_host; its fleet.toml, which the operator publishes next, has $(grep -c "$new_host" fleet/server-07/fleet.toml) lines with that host"
}
echo "PASS: the moved server serves"
