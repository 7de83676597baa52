#!/usr/bin/env bash
# docs/events.md allows a receiver 30 s. This one answers every request in 6 s, whatever its size. After 100 sends, their events
# must be delivered within 60 s. CONTROL=1 answers in 1 s.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
python3 "$support_directory/delayed_webhook_receiver.py" "$([ "${CONTROL:-0}" = 1 ] && echo 1 || echo 6)" >requests.log 2>receiver.log &
get_undelivered_count() { daemon_token=$(cat shop/metrics.token) call_api /metrics | awk '$1 == "lodestone_wallet_undelivered_events" { print $2 }'; }
is_delivered() { [ "$(get_undelivered_count)" = 0 ]; }
create_wallets shop; mint_coins shop 100
start_daemon shop --webhook-url http://127.0.0.1:8443/events --webhook-secret-file webhook.secret
wait_until 40 is_delivered || { echo "ERROR: the first event was not delivered"; exit 2; }
for index in $(seq 100); do
	call_api /v1/send --fail -H "Idempotency-Key: refund-$index" -d '{"amount":1}' >/dev/null || { echo "ERROR: send $index failed"; exit 2; }
done
wait_until 60 is_delivered || fail "$(get_undelivered_count) events are undelivered after 60 s; the requests had these event counts: $(cut -d ' ' -f 2 requests.log | xargs)"
echo "PASS: the requests had these event counts: $(cut -d ' ' -f 2 requests.log | xargs)"
