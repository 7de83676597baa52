#!/usr/bin/env bash
# Six servers are down. Ten hosted wallets post payments that 19 servers cannot decide, each until it is refused.
# Expected: another wallet of the host still sends. CONTROL=1 leaves the coins decidable.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/undecidable.bash"
. "$support_directory/common.bash"; . "$support_directory/faults.bash"; . "$support_directory/database.bash"
create_wallets payer; mint_coins payer 1000; create_host host
start_daemon host && create_hosted_wallet shop >/dev/null || abort_case "the host did not start"
send_payment payer 700 coins.txt; fund_hosted_wallet shop 5
tenants=(); for index in {1..10}; do tenants+=("tenant$index:$(create_hosted_wallet "tenant$index")"); done
stop_servers $(seq 19 24); is_control || make_undecidable coins.txt
python3 "$support_directory/post_undecidable_payments.py" "${daemon_url##*:}" coins.txt 70 1 "${tenants[@]}" || abort_case "the client failed"
is_control || [ "$(call_api /wallets/tenant1/v1/balance | jq '.owned == 0 and .incoming > 0')" = true ] || abort_case "the coins are not pending"
for _ in $(seq 4); do
	send_code=$(call_api /wallets/shop/v1/send -H 'Idempotency-Key: payout' -d '{"count":1}' | jq -r '.code // "ok"')
	[ "$send_code" = ok ] && { echo "PASS: the other wallet sends"; exit 0; }
	sleep 5
done
fail "15 s after the last request of ten wallets, another's send answers $send_code"
