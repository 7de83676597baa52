#!/usr/bin/env bash
# docs/daemon.md: the daemon follows GOMEMLIMIT, and refuses a payment that does not fit. 128 MiB admit one of about 54,000 coins.
# A shop with that limit gets 180 payments of 260 coins (46,800 in all), four at a time, while 13 servers are stopped.
# It may store or refuse each, but its resident size must stay near the limit, also after a restart. CONTROL=1 stops no server.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
limit_mib=128 payment_count=180 payment_size=260
get_peak_mib() { awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$daemon_pid/status"; }
create_wallets payer shop
for _ in $(seq 10); do mint_coins payer $((payment_count * payment_size / 10)); done
start_daemon payer || { echo "ERROR: the payer's daemon did not start"; exit 2; }
for index in $(seq $payment_count); do
	call_api /v1/send --fail -H "Idempotency-Key: order-$index" -d "{\"count\":$payment_size}" | jq -er .payment >"payment-$index" || { echo "ERROR: send $index failed"; exit 2; }
done
stop_daemon
timeout_ms=60000
[ "${CONTROL:-0}" = 1 ] || { run_setup fleet down --dir fleet --server "$(seq -s, 0 12)"; timeout_ms=200; }
GOMEMLIMIT=${limit_mib}MiB start_daemon shop || { echo "ERROR: the shop's daemon did not start"; exit 2; }
seq $payment_count | xargs -P4 -I{} curl -sS --noproxy '*' -H "Authorization: Bearer $admin_token" "$daemon_url/v1/receive?timeout_ms=$timeout_ms" \
	-H 'Idempotency-Key: order-{}' -H 'Content-Type: text/plain' --data-binary @payment-{} -o 'response-{}'
echo "answers: $(jq -r '.code // "ok"' response-* | sort | uniq -c | xargs); balance: $(call_api /v1/balance)"
first_peak_mib=$(get_peak_mib)
stop_daemon KILL
GOMEMLIMIT=${limit_mib}MiB start_daemon shop || { echo "ERROR: the shop's daemon did not restart"; exit 2; }
sleep 5
second_peak_mib=$(get_peak_mib)
summary="peak resident size $first_peak_mib MiB, and $second_peak_mib MiB after a restart, with a limit of $limit_mib MiB"
# The binary's own pages count as resident, and not towards GOMEMLIMIT.
[ $first_peak_mib -le $((limit_mib + 32)) ] && [ $second_peak_mib -le $((limit_mib + 32)) ] || fail "$summary"
echo "PASS: $summary"
