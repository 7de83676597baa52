#!/usr/bin/env bash
# Server 0 alone holds a record of coin 12, which was never minted. The other 24 servers show no such coin.
# Expected: `mint` succeeds, with that ID. CONTROL=1 leaves out the false record. Run it from the project's root.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client mint_false_record.go
create_wallets issuer; mint_coins issuer 10; sleep 1
stop_servers 0
is_control || ./client fleet/fleet.toml fleet/server-00/data injector-runtime 12 || abort_case "the injector failed"
start_servers 0
has_generation 1 12 0 || abort_case "server 1 has a record of coin 12"
"$lodestone" mint 5 --dir issuer --key fleet/mint-key.toml --yes --json >mint.json || fail "mint exits $? on the word of 1 of 25 servers"
ids=$(jq -c '[.coins[].id]' mint.json)
[ "$ids" = '[10,11,12,13,14]' ] || fail "mint took the IDs $ids, expected 10 to 14"
echo "PASS: mint took the next 5 IDs"
