#!/usr/bin/env bash
# A hosted wallet's token has small uploads that stall on its 7 routes with a body, under GOMEMLIMIT=128MiB. The administrator replaces that token.
# The administrator and the new token must still read that wallet's history and send from it. CONTROL=1 stalls the uploads with another wallet's token.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
create_wallets payer; mint_coins payer 300; create_host host
GOMEMLIMIT=128MiB start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
other_token=$(create_hosted_wallet other) && old_token=$(create_hosted_wallet shop) || exit 2
fund_hosted_wallet shop 300
uploader=(shop "$old_token"); [ "${CONTROL:-0}" = 1 ] && uploader=(other "$other_token")
python3 - "${daemon_url##*:}" "${uploader[@]}" >uploads.log <<'PYTHON' &
import socket, sys, time
port, wallet_id, token = sys.argv[1:]
connections = []
for route, count in zip("preview receive cancel rotate check repair send".split(), (20, 12, 8, 6, 6, 6, 6)):
    for _ in range(count):
        connections.append(socket.create_connection(("127.0.0.1", int(port))))
        connections[-1].sendall(f"POST /wallets/{wallet_id}/v1/{route} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
                                "Idempotency-Key: key\r\nContent-Length: 65536\r\n\r\n".encode() + b" " * 4200)
    time.sleep(0.3)
print(len(connections), "stalled uploads", flush=True)
time.sleep(150)
PYTHON
for _ in $(seq 100); do [ -s uploads.log ] && break; sleep 0.2; done; cat uploads.log
new_token=$(call_api /v1/wallets/shop/token -X POST | jq -er .token) || { echo "ERROR: the token was not replaced"; exit 2; }
report_status() { echo "$1=$(token=$2 call_api "/wallets/shop/v1/$3" --max-time "${REQUEST_TIMEOUT:-20}" -o /dev/null -w '%{http_code}(%{time_total}s)' "${@:4}" 2>/dev/null)" >>statuses.log; }
pids=()
report_status administrator_history "$admin_token" history & pids+=($!)
report_status new_token_history "$new_token" history & pids+=($!)
report_status new_token_send "$new_token" send -H 'Idempotency-Key: payout' -d '{"count":100}' & pids+=($!)
report_status new_token_check "$new_token" check -X POST & pids+=($!)
wait "${pids[@]}"
statuses=$(sort statuses.log | xargs)
grep -qv '=200(' statuses.log && fail "the uploads of a replaced token block its wallet (000 is no answer): $statuses"
echo "PASS: $statuses"
