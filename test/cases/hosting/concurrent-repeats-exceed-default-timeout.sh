#!/usr/bin/env bash
# In an outage, each of 3 concurrent repeats of one receive ends after the default timeout of 10 s. CONTROL=1 gives each its own key.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
create_wallets payer payee; mint_coins payer 2; send_payment payer 2 payment.txt
run_setup fleet down --dir fleet
start_daemon payee
request_pids=()
for index in 1 2 3; do
	key=order-17; [ "${CONTROL:-0}" = 1 ] && key=order-$index
	call_api /v1/receive -H "Idempotency-Key: $key" -H 'Content-Type: text/plain' --data-binary @payment.txt -o /dev/null -w '%{time_total}\n' >>durations.txt &
	request_pids+=($!)
done
wait "${request_pids[@]}"
max_duration=$(sort -n durations.txt | tail -n 1 | cut -d. -f1)
[ "$max_duration" -le 14 ] || fail "the repeats took $(sort -n durations.txt | xargs) s, expected 10 s each"
echo "PASS: the longest request took $max_duration s"
