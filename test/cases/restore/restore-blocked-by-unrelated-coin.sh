#!/usr/bin/env bash
# One coin of another wallet is fenced, and 18 servers are reachable. A restore must find the wallet's own 5 coins, which pass on all 18.
# It may report that its search is unfinished. The control has no transfer in progress at the power loss, and so no fence.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets owner stranger shop payee; run_setup wallet backup owner.backup --dir owner
mint_coins owner 5; mint_coins stranger 1; send_payment stranger 1 payment
stop_servers $(seq 12 24)
is_control || "$lodestone" wallet receive payment --dir shop --timeout 1s >/dev/null 2>&1
run_setup fleet down --dir fleet
for index in $(seq 0 23); do run_server "$index" --runtime-dir "$PWD/runtime-$index"; done
wait_for_servers $(seq 0 23); for index in $(seq 18 23); do server_pid=$(get_server_pid "$index"); kill "$server_pid"; wait "$server_pid"; done
"$lodestone" wallet check --dir owner
"$lodestone" wallet restore owner.backup --dir restored --timeout 20s
owned_count=$(get_owned_count restored 2>/dev/null | head -n 1)
[ "$owned_count" = 5 ] || fail "the restored wallet has $owned_count of 5 coins that pass on all 18 reachable servers"
echo "PASS: the restored wallet has its 5 coins"
