#!/usr/bin/env bash
# 11 servers are down, and a 14th hangs in a sync after it has read a payment of 40 coins. The wallet is then partitioned from it for about 28 s,
# in both directions, and its process is killed and restarted meanwhile. Expected: the payment is saved within 15 s of the partition's end.
# CONTROL=1 kills the server before the partition. Needs root and nft.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 40; send_payment payer 40 payment.txt; start_daemon shop
port=$(sed -n "s/^address = '.*:\(.*\)'/\1/p" fleet/fleet.toml | sed -n 13p)
stop_servers $(seq 14 24); strace -f -qq -o /dev/null -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_enter=600s -p "$(get_server_pid 12)" & tracer_pid=$!; sleep 2
call_api "/v1/receive?timeout_ms=500" -H 'Idempotency-Key: order' -H 'Content-Type: text/plain' --data-binary @payment.txt >/dev/null
# The wallet's next retransmission would end the wait. Its time has jitter, and each interval is 4 times the previous one,
# so the partition starts at the first retransmission after at least 12 s of silence.
get_sent_size() { ss -Htni "dport = :$port" | grep -o 'bytes_sent:[0-9]*' | sort -t: -k2n | tail -n 1; }
has_retransmitted() { [ "$(get_sent_size)" != "$sent_size" ]; }
silence=0
while [ $silence -le 12 ]; do
	sent_size=$(get_sent_size) start_time=$SECONDS
	wait_until 70 has_retransmitted || abort_case "the wallet has not retransmitted to server 12 in 70 s"
	silence=$((SECONDS - start_time))
done
sleep 0.5 # A server that is killed with unread data sends a reset, and leaves no socket.
kill_server() { signal_servers KILL 12; kill -KILL $tracer_pid; sleep 1; }
is_control && kill_server
nft "add table ip outage; add chain ip outage input { type filter hook input priority 0; }; add rule ip outage input th sport $port drop; add rule ip outage input th dport $port drop" || abort_case "nft refuses the rules"
sleep 28 & partition_pid=$!
is_control || kill_server
run_server 12; wait_for_servers 12; wait $partition_pid
# A retransmitted FIN would end the wait too. The seventh is sent after about 27 s, and the eighth after 53 s.
has_lost_seventh_fin() { ss -Htno state fin-wait-1 "sport = :$port" | grep -q 'timer:(on,[^,]*,7)'; }
is_control || wait_until 5 has_lost_seventh_fin || abort_case "server 12 has left no socket that retransmitted its FIN 7 times"
is_saved() { [ "$(call_api /v1/balance | jq .owned)" = 40 ]; }
# In the control the servers complete the 13 votes, and the wallet, which awaits no reply, can learn that in the partition.
! is_control && is_saved && abort_case "the payment was saved during the partition"
nft delete table ip outage; start_time=$SECONDS
wait_until "${SAVE_TIMEOUT:-15}" is_saved || fail "the payment stayed pending for $((SECONDS - start_time)) s while 14 servers were reachable"
echo "PASS: the payment was saved after $((SECONDS - start_time)) s"
