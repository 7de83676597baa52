#!/usr/bin/env bash
# Server 7 moves, and its fleet file is published, while a proposal collects signatures. The proposal is then enacted and published as in docs/runbook.md.
# Expected: server 7 still starts, and a wallet with the published file reaches it. CONTROL=1 moves the server before the proposal.
support_directory=$(realpath "$(dirname "$0")/../support")
enact_block=$(sed -n '/^### Enact a proposal/,/^Publish/p' docs/runbook.md | sed -n '/^```sh$/,/^```$/{/^```/!p}')
[ -n "$enact_block" ] || { echo "ERROR: docs/runbook.md has no commands under Enact a proposal"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
lodestone() { "$lodestone" "$@"; }
publish_fleet_file() { local target; cp "$1" published.toml; for target in fleet fleet/server-* owner; do install -m 644 published.toml "$target/fleet.toml"; done; }
move_server() {
	stop_server 7; sed -i "s/'${server_hosts[7]}:/'127.0.2.8:/" fleet/server-07/fleet.toml
	server_hosts[7]=127.0.2.8; start_server 7; wait_for_servers 7; publish_fleet_file fleet/server-07/fleet.toml
}
create_wallets owner; mint_coins owner 3
[ "${CONTROL:-0}" != 1 ] || move_server
run_setup fleet mint-key new-mint
write_proposal work --mint-public new-mint/mint-public.toml; cp fleet/fleet.toml work/
[ "${CONTROL:-0}" = 1 ] || move_server
for index in $(seq 0 18); do
	sign_as_operator "$index" "$(jq -r .fingerprint work/proposal.json)" work/proposal.toml "work/signature-$index.toml"
done
(cd work; set -e; eval "${enact_block//\/var\/lib\/lodestone/$directory/fleet/server-00}") || { echo "ERROR: the runbook's commands failed"; exit 2; }
publish_fleet_file work/successor.toml
wait_until 10 has_sequence 7 1 || { echo "ERROR: server 7 has not adopted the succession"; exit 2; }
stop_server 7; start_server 7
wait_until 15 is_serving 7 || fail "after the published successor.toml, a restart binds server 7 to its former address 127.0.1.8"
"$lodestone" wallet check --dir owner || fail "a wallet with the published file does not reach server 7"
echo "PASS: the move survived the succession"
