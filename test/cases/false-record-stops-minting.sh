#!/usr/bin/env bash
# Server 0 alone holds a record of coin 12, which was never minted. The counter is current, and the other 24 servers show no such coin.
# Expected: `mint` succeeds. CONTROL=1 leaves out the false record. Run it from the project's root.
case_directory=$(realpath "$(dirname "$0")") project_directory=$PWD
. "$case_directory/common.bash"; . "$case_directory/daemon.bash"; . "$case_directory/faults.bash"
build_client mint_false_record.go
create_wallets issuer; mint_coins issuer 10; sleep 1
stop_servers 0
is_control || ./client fleet/fleet.toml fleet/server-00/data injector-runtime 12 || abort_case "the injector failed"
start_servers 0
has_generation 1 12 0 || abort_case "server 1 has a record of coin 12"
for attempt in 1 2 3; do
	"$lodestone" mint 5 --dir issuer --key fleet/mint-key.toml --yes >mint.log 2>&1 && { echo "PASS: attempt $attempt minted 5 coins"; exit 0; }
	cat mint.log; sleep 2
done
grep -q 'stale mint counter' mint.log || fail "3 mints were refused on the word of 1 of 25 servers"
fail "3 mints were refused as 'stale mint counter' on the word of 1 of 25 servers, although the counter is current"
