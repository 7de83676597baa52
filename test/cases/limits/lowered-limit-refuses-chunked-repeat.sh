#!/usr/bin/env bash
# A daemon saves a payment of 10,000 coins under a key, and restarts with a lower GOMEMLIMIT. The client repeats the request,
# with a chunked body. Expected: 200 or 503, as docs/daemon.md says for a used key. CONTROL=1 sends a Content-Length.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
create_wallets payer payee; mint_coins payer 10000; send_payment payer 10000 payment.txt
framing=(-H 'Transfer-Encoding: chunked'); [ "${CONTROL:-0}" = 1 ] && framing=()
post_payment() {
	call_api /v1/receive -H 'Idempotency-Key: order-17' -H 'Content-Type: text/plain' "${framing[@]}" --data-binary @payment.txt -o response.json -w '%{http_code}'
}
start_daemon payee
[ "$(post_payment)" = 200 ] || { echo "ERROR: the first receive failed: $(head -c 300 response.json)"; exit 2; }
stop_daemon
GOMEMLIMIT=32MiB start_daemon payee
status=$(post_payment)
owned_count=$(call_api /v1/balance | jq .owned)
case $status in
200 | 503) echo "PASS: the repeat gets $status: $(head -c 200 response.json)" ;;
*) fail "the wallet owns the $owned_count coins under this key, and the repeat gets the final status $status: $(head -c 300 response.json)" ;;
esac
