#!/bin/bash
# Closes a hosted account while its /v1/events stream is open. The stream must end. CONTROL=1 replaces the token instead.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
start_daemon host
user_token=$(call_api /v1/wallets -d '{"id":"shop"}' | jq -er .token) || abort_case "the hosted wallet was not created"
daemon_token=$user_token call_api /wallets/shop/v1/events --no-buffer --max-time 35 >events.txt 2>/dev/null & stream_pid=$!
wait_until 5 test -s events.txt || abort_case "the stream did not start"
route=close; is_control && route=token
call_api /v1/wallets/shop/$route -X POST --fail >/dev/null || abort_case "the route $route failed"
echo "a new stream: $(daemon_token=$user_token call_api /wallets/shop/v1/events)"
wait $stream_pid || fail "the stream is open 35 s after the account was closed, with $(grep -c keep-alive events.txt) keep-alive messages"
echo "PASS: the stream ended"
