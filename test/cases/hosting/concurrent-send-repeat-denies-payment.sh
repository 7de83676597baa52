#!/usr/bin/env bash
# The wallet's disk stalls for 14 s (strace delays one sync) during a keyed send, with all 25 servers running. The client gives up
# after 2 s and repeats it. Expected: the first result, or an error other than no_quorum, which says "A send made no payment".
# CONTROL=1 stalls for 6 s.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
command -v strace >/dev/null || abort_case "strace is missing"
create_wallets payer; mint_coins payer 5
stall_seconds=14; is_control && stall_seconds=6
start_daemon payer
strace -f -qq -o sync.trace -e trace=fsync,fdatasync -e signal=none -e inject=fsync,fdatasync:delay_enter=60s -p "$daemon_pid" & strace_pid=$!
sleep 1; kill -0 $strace_pid || abort_case "strace did not attach"
(sleep $stall_seconds; kill -KILL $strace_pid) & stall_pid=$!
disown $strace_pid
post_send() { call_api /v1/send -H 'Idempotency-Key: order-17' -d '{"count":2}' "$@"; }
post_send --max-time 2 >/dev/null 2>&1 && abort_case "the first send finished during the stall"
status=$(post_send -o response.json -w '%{http_code}')
wait $stall_pid; sleep 1
sent_count=$(call_api /v1/balance | jq .sent)
[ "$sent_count" = 2 ] || abort_case "$sent_count coins are sent, expected 2"
[ "$(jq -r .code response.json)" != no_quorum ] || fail "the key made a payment of $sent_count coins, and its repeat got $status $(cat response.json)"
echo "PASS: the repeat gets $status $(jq -c '{is_repeat, code}' response.json)"
