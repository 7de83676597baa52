#!/usr/bin/env bash
# A wallet makes about 20 sends a second, and its receiver answers in 200 ms. The receiver's gateway answers 504 for 5 s.
# Delivery must catch up within 40 s of the gateway's return. CONTROL=1 leaves out that outage.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
python3 "$support_directory/delayed_webhook_receiver.py" 0.2 >requests.log 2>receiver.log &
get_undelivered_count() { daemon_token=$(cat shop/metrics.token) call_api /metrics | awk '$1 == "lodestone_wallet_undelivered_events" { print $2 }'; }
create_wallets shop; mint_coins shop 2000
start_daemon shop --webhook-url http://127.0.0.1:8443/events --webhook-secret-file webhook.secret
python3 - "$daemon_url" "$daemon_token" <<'PYTHON' &
import http.client, sys, time
connection, start_time = http.client.HTTPConnection(sys.argv[1].removeprefix("http://")), time.monotonic()
for index in range(2000):
    time.sleep(max(start_time + index / 20 - time.monotonic(), 0))
    connection.request("POST", "/v1/send", '{"amount":1}', {"Authorization": "Bearer " + sys.argv[2], "Idempotency-Key": f"refund-{index}"})
    connection.getresponse().read()
PYTHON
sleep 8
initial_count=$(get_undelivered_count)
[ "${CONTROL:-0}" = 1 ] || touch gateway.down
sleep 5; rm -f gateway.down
sleep 20; middle_count=$(get_undelivered_count)
sleep 20; final_count=$(get_undelivered_count)
summary="$initial_count events were undelivered before the outage, $middle_count after 20 s and $final_count after 40 s; the last requests had these event counts: $(tail -n 8 requests.log | cut -d ' ' -f 2 | xargs)"
[ "$final_count" -lt 100 ] || fail "$summary"
echo "PASS: $summary"
