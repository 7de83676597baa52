#!/usr/bin/env bash
# 11 servers are down. Each sync of a 14th takes 11 s (strace delays it), and a merchant keeps paying, so it answers every request after 11 to 22 s.
# Expected: a payment of 40 coins is saved within 100 s. CONTROL=1 leaves out the merchant's payments. DOWN_COUNT=1 stops one server and slows 11.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
command -v strace >/dev/null || abort_case "strace is missing"
first_stopped=$((25 - ${DOWN_COUNT:-11}))
create_wallets payer shop merchant; mint_coins payer 40; mint_coins merchant 200; send_payment payer 40 payment.txt
stop_servers $(seq $first_stopped 24); start_daemon merchant
for index in $(seq 13 $((first_stopped - 1))); do
	strace -f -qq -o /dev/null -e trace=fdatasync,fsync -e inject=fdatasync,fsync:delay_enter=11s -p "$(get_server_pid "$index")" 2>/dev/null &
done; sleep 2
rotate_coins() { for coin in $(seq 40 239); do call_api "/v1/rotate?timeout_ms=100" -H "Idempotency-Key: $coin" -d "{\"coins\":[$coin]}" &>/dev/null; sleep 0.9; done; }
is_control || rotate_coins &
sleep 3; start_time=$SECONDS
"$lodestone" wallet receive payment.txt --dir shop --timeout 100s; exit_code=$?
[ $exit_code = 0 ] || [ $exit_code = 3 ] || abort_case "receive exits $exit_code, expected 0 or 3"
holder_count=$(for index in $(seq 0 $((first_stopped - 1))); do get_coin_state "$index" 0 | jq .generation; done | grep -cx 2)
[ $exit_code = 0 ] || fail "receive exits 3 after 100 s, although $first_stopped servers run and $holder_count hold the payment's record"
echo "PASS: the payment was saved after $((SECONDS - start_time)) s"
