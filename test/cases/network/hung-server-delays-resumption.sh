#!/usr/bin/env bash
# 11 servers are down, and the syncs of a 14th hang (strace delays them). A daemon gets a payment of 40 coins. The 11 servers return
# just after its first retransmission from second 18 on. With 24 healthy servers, the payment must be saved within 20 s.
# CONTROL=1 stops the 14th server instead.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
command -v strace >/dev/null || abort_case "strace is missing"
create_wallets payer shop; mint_coins payer 40; send_payment payer 40 payment.txt; start_daemon shop
stop_servers $(seq 14 24)
if is_control; then stop_servers 12; else
	strace -f -qq -o /dev/null -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_enter=600s -p "$(get_server_pid 12)" & sleep 2
fi
receive_payment() { call_api "/v1/receive?timeout_ms=$1" -H 'Idempotency-Key: order' -H 'Content-Type: text/plain' --data-binary @payment.txt | jq -r '.error // "saved"'; }
strace -f -qq -ttt -o dials.trace -e trace=connect -e signal=none -p "$daemon_pid" & sleep 1
payment_time=$(date +%s); receive_payment 500; sleep 17
count_dials() { grep -c AF_INET dials.trace; }
has_new_dial() { [ "$(count_dials)" -gt "$dial_count" ]; }
dial_count=$(count_dials); wait_until 90 has_new_dial || abort_case "the daemon dialed no server in 90 s"
sleep 3; echo "the servers start in second $(($(date +%s) - payment_time))"
start_servers $(seq 14 24); wait_for_servers $(seq 14 24); start_time=$SECONDS
receive_payment 10000 # A repeat of the request does not end the wait.
is_saved() { [ "$(call_api /v1/balance | jq .owned)" = 40 ]; }
wait_until 90 is_saved; delay=$((SECONDS - start_time))
echo "seconds with a dial: $(awk -v start="$payment_time" '/AF_INET/ { print int($2 - start) }' dials.trace | uniq | xargs)"
[ $delay -le 20 ] || fail "the payment stayed pending for $delay s while 24 healthy servers served"
echo "PASS: the payment was saved $delay s after the servers returned"
