#!/usr/bin/env bash
# A server whose key was once replaced moves to a new address, by the edit in docs/runbook.md.
# Expected: it serves at the new address, and a wallet opens with the published fleet file.
# CONTROL=1 leaves out the earlier succession.
support_directory=$(realpath "$(dirname "$0")/../support")
edit_command=$(sed -n '/^## Move a server to a new address/,/^For a new machine/p' docs/runbook.md | grep -F '$new_host')
[ -n "$edit_command" ] || { echo "ERROR: docs/runbook.md has no command with \$new_host in its section on moving a server"; exit 2; }
. "$support_directory/common.bash"
. "$support_directory/machines.bash"
create_wallets payer; mint_coins payer 3
[ "${CONTROL:-}" = 1 ] || replace_server 7 "${server_hosts[7]}"
stop_server 7
lodestone() { "$lodestone" "$@"; }
host=${server_hosts[7]} new_host=127.0.2.8
eval "${edit_command//\/var\/lib\/lodestone/fleet/server-07}" || fail "the runbook's edit failed"
server_hosts[7]=$new_host
start_server 7
wait_until 15 is_serving 7; server_status=$?
tail -n 1 server-7.log
cp fleet/server-07/fleet.toml payer/fleet.toml
"$lodestone" wallet balance --dir payer; wallet_status=$?
[ $server_status = 0 ] || fail "server 7 does not start after the runbook's edit; 'wallet balance' with the edited file exits with $wallet_status"
[ $wallet_status = 0 ] || fail "'wallet balance' with the published file exits with $wallet_status"
echo "PASS: the moved server serves"
