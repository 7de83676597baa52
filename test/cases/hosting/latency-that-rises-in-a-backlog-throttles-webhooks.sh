#!/usr/bin/env bash
# The receiver answers once at once, and from then on after 10 s, whatever the size of a request. 100 sends arrive in a burst, whose
# first request is the first slow one. Delivery must catch up in 100 s. CONTROL=1 delays the first answer by 10 s too.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
get_undelivered_count() { daemon_token=$(cat shop/metrics.token) call_api /metrics | awk '$1 == "lodestone_wallet_undelivered_events" { print $2 }'; }
is_delivered() { [ "$(get_undelivered_count)" = 0 ]; }
send_coin() { call_api /v1/send --fail -o /dev/null -H "Idempotency-Key: payout-$1" -d '{"amount":1}' || abort_case "send $1 failed"; }
create_wallets shop; mint_coins shop 200
python3 "$support_directory/latency_webhook_receiver.py" "$(is_control && echo 10 || echo 0)" 10 >requests.log 2>receiver.log &
wait_until 20 curl -s --noproxy '*' -o /dev/null http://127.0.0.1:8443/ || abort_case "the receiver does not listen"
start_daemon shop --webhook-url http://127.0.0.1:8443/events --webhook-secret-file webhook.secret
wait_until 30 is_delivered || abort_case "the first event was not delivered"
for index in $(seq 100); do send_coin "$index"; done
wait_until 100 is_delivered || fail "$(get_undelivered_count) events are undelivered; the requests' event counts were: $(xargs <requests.log)"
echo "PASS: all events were delivered; the requests' event counts were: $(xargs <requests.log)"
