#!/usr/bin/env bash
# Six servers are down. A daemon with a memory limit of 128 MiB gets one payment of 16,000 coins, which
# the other 19 cannot decide. Its resident size must stay near the limit. CONTROL=1 leaves the coins decidable.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/undecidable.bash"
. "$support_directory/common.bash"; . "$support_directory/faults.bash"; . "$support_directory/database.bash"
limit_mib=128 coin_count=16000
get_peak_mib() { awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$daemon_pid/status"; }
create_wallets payer shop
for _ in $(seq 4); do mint_coins payer $((coin_count / 4)); done
send_payment payer $coin_count payment.txt
stop_servers $(seq 19 24); is_control || make_undecidable payment.txt
GOMEMLIMIT=${limit_mib}MiB start_daemon shop || { echo "ERROR: the shop's daemon did not start"; exit 2; }
call_api '/v1/receive?timeout_ms=1000' -H 'Idempotency-Key: order' -H 'Content-Type: text/plain' --data-binary @payment.txt | jq -c 'del(.coins, .result.coins)'
for _ in $(seq 90); do sleep 1; [ "$(get_peak_mib)" -le $((2 * limit_mib)) ] && [ "$(call_api /v1/balance | jq .incoming)" != 0 ] || break; done
is_control || [ "$(call_api /v1/balance | jq .incoming)" = $coin_count ] || abort_case "the coins are not pending"
peak_mib=$(get_peak_mib); stop_daemon KILL
# The binary's own pages count as resident, and not towards GOMEMLIMIT.
[ $peak_mib -le $((limit_mib + 32)) ] || fail "one payment took the daemon to a resident size of $peak_mib MiB, with a limit of $limit_mib MiB"
echo "PASS: peak resident size $peak_mib MiB"
