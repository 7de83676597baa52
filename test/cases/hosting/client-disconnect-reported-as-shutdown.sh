#!/bin/bash
# The code shutting_down means that the daemon stopped. A client that gives up during an outage must not add it to the metrics and the log.
# CONTROL=1 lets the client wait for the answer.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
create_wallets payer payee
mint_coins payer 1
send_payment payer 1 payment.txt
start_daemon payee
signal_servers STOP $(seq 0 24)
is_control && client_timeout=10 || client_timeout=0.5
call_api '/v1/receive?timeout_ms=2000' --max-time $client_timeout -H 'Idempotency-Key: order-1' -H 'Content-Type: text/plain' --data-binary @payment.txt
signal_servers CONT $(seq 0 24)
has_request() { call_api /metrics | grep 'requests_total.*/v1/receive' >metrics.txt; }
wait_until 5 has_request || abort_case "the metrics do not count the request"
cat metrics.txt
grep -q shutting_down metrics.txt daemon.log && fail "the metrics and the log report shutting_down, but the daemon still runs"
echo "PASS: a running daemon reports no shutdown"
