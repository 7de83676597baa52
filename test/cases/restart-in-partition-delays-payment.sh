#!/usr/bin/env bash
# 12 servers are down, and a 13th hangs in a sync after it has read a payment of 40 coins. The wallet is then partitioned from it for
# PARTITION_SECONDS, in both directions, and its process is killed and restarted meanwhile. Expected: the payment is saved within 15 s of the
# partition's end. CONTROL=1 restarts the server before the partition. Run it from the repository's root. Needs root and nft.
case_directory=$(realpath "$(dirname "$0")"); . "$case_directory/common.bash"; . "$case_directory/daemon.bash"; . "$case_directory/faults.bash"
create_wallets payer shop; mint_coins payer 40; send_payment payer 40 payment.txt; start_daemon shop
stop_servers $(seq 13 24); strace -f -qq -o /dev/null -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_enter=600s -p "$(get_server_pid 12)" & tracer_pid=$!; sleep 2
call_api "/v1/receive?timeout_ms=500" -H 'Idempotency-Key: order' -H 'Content-Type: text/plain' --data-binary @payment.txt >/dev/null
sleep "${HANG_SECONDS:-33}"
port=$(sed -n "s/^address = '.*:\(.*\)'/\1/p" fleet/fleet.toml | sed -n 13p)
kill_server() { signal_servers KILL 12; kill -KILL $tracer_pid; sleep 1; }
is_control && kill_server
nft "add table ip outage; add chain ip outage input { type filter hook input priority 0; }; add rule ip outage input th sport $port drop; add rule ip outage input th dport $port drop" || abort_case "nft refuses the rules"
sleep "${PARTITION_SECONDS:-27}" & partition_pid=$!
is_control || kill_server
run_server 12; wait_for_servers 12; wait $partition_pid
is_saved() { [ "$(call_api /v1/balance | jq .owned)" = 40 ]; }
is_saved && abort_case "the payment was saved during the partition"
nft delete table ip outage; start_time=$SECONDS; ss -Htno "sport = :$port or dport = :$port"
wait_until 70 is_saved; delay=$((SECONDS - start_time))
[ $delay -le 15 ] || fail "the payment stayed pending for $delay s while 13 servers were reachable"
echo "PASS: the payment was saved after $delay s"
