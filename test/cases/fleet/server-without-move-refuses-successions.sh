#!/usr/bin/env bash
# Server 7 moves, and the operator of server 24 does not install the published fleet file. A successor of server 5 then takes the former address of server 7,
# and the mint key is replaced. Expected: server 24 learns both successions. CONTROL=1 gives the successor an unused address.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
successor_host=${server_hosts[7]}; [ "${CONTROL:-0}" != 1 ] || successor_host=127.0.2.6
stop_server 7; sed -i "s/'${server_hosts[7]}:/'127.0.2.8:/" fleet/server-07/fleet.toml
server_hosts[7]=127.0.2.8; start_server 7; wait_for_servers 7
cp fleet/server-07/fleet.toml fleet/fleet.toml
for index in $(seq 0 23); do install -m 644 fleet/fleet.toml "$(get_server_directory "$index")/fleet.toml"; done
replace_server 5 "$successor_host"
run_setup fleet mint-key new-mint
write_proposal work --mint-public new-mint/mint-public.toml; enact_proposal work $(seq 0 18)
wait_until 10 has_sequence 23 2 || { echo "ERROR: server 23 has not adopted both successions"; exit 2; }
wait_until 15 has_sequence 24 2 && { echo "PASS: server 24 learned both successions"; exit 0; }
grep -m 1 "refused a peer's succession" server-24.log
create_wallets issuer; run_setup mint 3 --dir issuer --key new-mint/mint-key.toml --yes; "$lodestone" wallet check --dir issuer
"$lodestone" fleet status --dir fleet | tail -n 3
fail "server 24 serves at sequence $(fetch_route 24 /status.json | jq .fleet_sequence), expected 2, and so still accepts the retired keys"
