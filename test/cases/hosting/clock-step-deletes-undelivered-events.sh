#!/usr/bin/env bash
# docs/events.md: "The log keeps each event for at least 30 days", and webhooks are retried until then. The receiver is down for 20 sends.
# The daemon's wall clock is then 31 days ahead for one more send, and is corrected. Every send must still reach the receiver.
# CONTROL=1 leaves the clock correct. CLOCK_STEP=behind instead starts the new wallet 31 days behind, and then corrects the clock.
# It needs gcc, linux/amd64 and a dynamically linked lodestone, which `go build` gives where gcc is installed.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
gcc -O2 -shared -fPIC -o shift_wall_clock.so "$support_directory/shift_wall_clock.c" || abort_case "shift_wall_clock.c does not build"
go build -o receiver "$support_directory/webhook_receiver.go" || abort_case "webhook_receiver.go does not build"
# set_clock_offset DAYS
set_clock_offset() {
	python3 -c 'import os, struct, sys; os.write(os.open("offset", os.O_RDWR | os.O_CREAT), struct.pack("q", int(sys.argv[1]) * 86400))' "$(is_control && echo 0 || echo "$1")"
}
printf '#!/bin/sh\nCLOCK_OFFSET_FILE=offset LD_PRELOAD=./shift_wall_clock.so exec "%s" "$@"\n' "$lodestone" >shifted-lodestone; chmod +x shifted-lodestone
send_refund() { call_api /v1/send --fail -H "Idempotency-Key: refund-$1" -d '{"amount":1}' >/dev/null || abort_case "send $1 failed"; }
is_delivered() { [ "$(daemon_token=$(cat shop/metrics.token) call_api /metrics | awk '$1 == "lodestone_wallet_undelivered_events" { print $2 }')" = 0 ]; }

[ "${CLOCK_STEP:-ahead}" = behind ] && offsets=(-31 0) || offsets=(0 31)
set_clock_offset "${offsets[0]}"
create_wallets shop; lodestone=./shifted-lodestone mint_coins shop 30
lodestone=./shifted-lodestone start_daemon shop --webhook-url http://127.0.0.1:8443/events --webhook-secret-file webhook.secret
cursor=$(call_api '/v1/event-log?after=latest' | jq -r .next)
for index in $(seq 20); do send_refund "$index"; done
set_clock_offset "${offsets[1]}"
send_refund 21; set_clock_offset 0
./receiver >requests.log 2>receiver.log &
wait_until 70 is_delivered || abort_case "the delivery has not ended after 70 s"
delivered_count=$(awk '{ count += $5 } END { print count }' requests.log)
code=$(call_api "/v1/event-log?after=$cursor" | jq -r .code)
[ "$delivered_count" -ge 22 ] && [ "$code" = null ] ||
	fail "the receiver got $delivered_count of 22 events, and a cursor that is under $SECONDS s old gets $code"
echo "PASS: the receiver got $delivered_count events"
