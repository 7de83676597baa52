#!/usr/bin/env bash
# The receiver needs 40 ms for each event, and its platform answers 502 to a request that takes 15 s. 1,200 sends arrive in a burst.
# Delivery must catch up, which takes the receiver 48 s. CONTROL=1 gives the platform a timeout of 29 s.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
get_undelivered_count() { daemon_token=$(cat shop/metrics.token) call_api /metrics | awk '$1 == "lodestone_wallet_undelivered_events" { print $2 }'; }
is_delivered() { [ "$(get_undelivered_count)" = 0 ]; }
create_wallets shop; mint_coins shop 2000
python3 "$support_directory/gateway_webhook_receiver.py" "$(is_control && echo 29 || echo 15)" >requests.log 2>receiver.log &
start_daemon shop --webhook-url http://127.0.0.1:8443/events --webhook-secret-file webhook.secret
wait_until 20 is_delivered || abort_case "the first event was not delivered"
for first_index in $(seq 0 100 1100); do
	seq "$first_index" $((first_index + 99)) | xargs -P 8 -I {} curl -sSf --noproxy '*' -o /dev/null -H "Authorization: Bearer $daemon_token" \
		-H 'Idempotency-Key: payout-{}' -d '{"amount":1}' "$daemon_url/v1/send" || abort_case "a send failed"
done
wait_until 90 is_delivered ||
	fail "$(get_undelivered_count) events are undelivered; the requests, with their event counts, were: $(xargs <requests.log)"
echo "PASS: all events were delivered; the last requests were: $(tail -n 5 requests.log | xargs)"
