#!/usr/bin/env bash
# 11 servers are down, and a 14th hangs in a sync after it has read a payment of 40 coins. Its machine is power-cycled, so the wallet gets no TCP reset.
# Expected: once 14 servers serve again, the payment is saved within 15 s. CONTROL=1 delivers the reset. Needs root and nft.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 40; send_payment payer 40 payment.txt; start_daemon shop
stop_servers $(seq 14 24); strace -f -qq -o /dev/null -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_enter=600s -p "$(get_server_pid 12)" & tracer_pid=$!; sleep 2
call_api "/v1/receive?timeout_ms=500" -H 'Idempotency-Key: order' -H 'Content-Type: text/plain' --data-binary @payment.txt >/dev/null
sleep ${HANG_SECONDS:-45}
port=$(sed -n "s/^address = '.*:\(.*\)'/\1/p" fleet/fleet.toml | sed -n 13p)
is_control || nft "add table ip outage; add chain ip outage input { type filter hook input priority 0; }; add rule ip outage input tcp sport $port drop"
# A power cycle leaves no socket. The kernel would keep that of a killed process for minutes, and answer TCP keepalives from it.
echo 1 >/proc/sys/net/ipv4/tcp_orphan_retries
has_no_socket() { [ -z "$(ss -Htn state connected exclude time-wait "sport = :$port")" ]; }
signal_servers KILL 12; kill -KILL $tracer_pid; sleep 2
if ! is_control; then
	wait_until 20 has_no_socket || abort_case "a socket of server 12 outlived it"
	nft flush chain ip outage input
fi
start_servers 12; wait_for_servers 12; start_time=$SECONDS
is_saved() { [ "$(call_api /v1/balance | jq .owned)" = 40 ]; }
wait_until 70 is_saved; delay=$((SECONDS - start_time))
[ $delay -le 15 ] || fail "the payment stayed pending for $delay s while 14 servers served"
echo "PASS: the payment was saved after $delay s"
