#!/usr/bin/env bash
# The receiver has no fixed latency, needs 40 ms for each event but send.created, and its gateway answers 502 after 15 s.
# One cancel takes back 220 payments, and a later one the other 780. No request may time out. CONTROL=1 cancels 1 payment between them.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
get_undelivered_count() { daemon_token=$(cat shop/metrics.token) call_api /metrics | awk '$1 == "lodestone_wallet_undelivered_events" { print $2 }'; }
is_delivered() { [ "$(get_undelivered_count)" = 0 ]; }
has_ended() { is_delivered || grep -q ^502 requests.log; }
cancel_coins() { call_api /v1/cancel --fail -o /dev/null -H "Idempotency-Key: $1" -d "$2" || abort_case "cancel $1 failed"; }
create_wallets shop; mint_coins shop 1000
python3 "$support_directory/filtering_gateway_webhook_receiver.py" 15 >requests.log 2>receiver.log &
start_daemon shop --webhook-url http://127.0.0.1:8443/events --webhook-secret-file webhook.secret
seq 1000 | xargs -P 8 -I {} curl -sSf --noproxy '*' -o /dev/null -H "Authorization: Bearer $daemon_token" \
	-H 'Idempotency-Key: payout-{}' -d '{"amount":1}' "$daemon_url/v1/send" || abort_case "a send failed"
wait_until 20 is_delivered || abort_case "the sends were not delivered"
cancel_coins first "{\"coins\":[$(seq -s , 0 219)]}"
wait_until 20 is_delivered || abort_case "the first cancel was not delivered"
if is_control; then cancel_coins single '{"coins":[220]}'; wait_until 20 is_delivered; fi
cancel_coins rest '{"all":true}'
wait_until 60 has_ended || abort_case "the delivery has not ended"
requests=$(grep -v ' 0$' requests.log | xargs)
! grep -q ^502 requests.log || fail "a batch outgrew the gateway; the statuses and event counts were: $requests"
echo "PASS: the statuses and event counts were: $requests"
