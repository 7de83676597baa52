#!/usr/bin/env bash
# Server 0 has recovered from an empty disk, and 13 servers, itself included, are reachable and hold the coins' records.
# A fix needs 13 other servers' tickets, so repair must wait, and then succeed with a 14th server.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets owner; mint_coins owner 3; sleep 1
stop_servers 0; rm -r fleet/server-00/data; start_servers 0
stop_servers $(seq 13 24)
"$lodestone" wallet repair --dir owner --timeout 5s && fail "repair succeeds with 13 reachable servers"
[ "$(get_coin_state 0 0 | jq .has_an)" = false ] || fail "server 0 has accepted a fix with 12 issuers"
start_servers 13
"$lodestone" wallet repair --dir owner --timeout 20s; exit_code=$?
[ "$(get_coin_state 0 0 | jq .has_an)" = true ] || fail "server 0 is not repaired after 20 s with 14 reachable servers; repair exits $exit_code"
echo "PASS: server 0 is repaired once 14 servers are reachable"
