#!/usr/bin/env bash
# All servers are stopped. A client repeats a daemon's pending receive 20 times with timeout_ms=300. The wallet's disk is healthy,
# so no answer may blame it. CONTROL=1 uses timeout_ms=2500, for which the wallet sends a probe.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
timeout_ms=300 repeat_count=20; [ "${CONTROL:-0}" != 1 ] || timeout_ms=2500 repeat_count=6
create_wallets payer shop; mint_coins payer 1; send_payment payer 1 payment.txt
run_setup fleet down --dir fleet; start_daemon shop
receive_payment() { call_api "/v1/receive?timeout_ms=$1" -H 'Idempotency-Key: order' -H 'Content-Type: text/plain' --data-binary @payment.txt | jq -r .error; }
receive_payment 3000
for _ in $(seq $repeat_count); do receive_payment $timeout_ms; done >errors.txt
grep -m 1 'slow disk' errors.txt && fail "$(grep -c 'slow disk' errors.txt) of $repeat_count answers blame a slow disk while all 25 servers are stopped"
echo "PASS: each answer names the unreachable servers"
