#!/usr/bin/env bash
# One hosted wallet has uploads of at most 64 KiB that stall, on its 7 routes with a body and within its 256 open requests. No process fails.
# Another wallet of the host, which has GOMEMLIMIT=256MiB, must still read its history, send and receive. CONTROL=1 stalls as many uploads on one route.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
routes="send preview receive cancel rotate check repair"; [ "${CONTROL:-0}" = 1 ] && routes="check check check check check check check"
create_wallets payer; mint_coins payer 400; create_host host
GOMEMLIMIT=${LIMIT_MIB:-256}MiB start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
mallory_token=$(create_hosted_wallet mallory) && shop_token=$(create_hosted_wallet shop) || exit 2
fund_hosted_wallet shop 300; send_payment payer 100 order.txt
python3 - "${daemon_url##*:}" "$mallory_token" "${LIMIT_MIB:-256}" $routes >uploads.log <<'PYTHON' &
import socket, sys, time
port, token, limit_mib, *routes = sys.argv[1:]
# An upload reserves 4 times its Content-Length, and each route gets half of the free part of the pool.
free_size, connections = (int(limit_mib) - 16 << 20) // 4, []
for route in routes:
    route_size = free_size // 2
    while (size := min(route_size // 4, 65536)) > 4200:
        connections.append(socket.create_connection(("127.0.0.1", int(port))))
        connections[-1].sendall(f"POST /wallets/mallory/v1/{route} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
                                f"Idempotency-Key: key\r\nContent-Length: {size}\r\n\r\n".encode() + b" " * 4200)
        route_size -= 4 * size; free_size -= 4 * size
    time.sleep(0.3)
print(len(connections), "stalled uploads", flush=True)
time.sleep(100)
PYTHON
for _ in $(seq 100); do [ -s uploads.log ] && break; sleep 0.2; done; cat uploads.log
report_status() { echo "$1=$(token=$shop_token call_api "/wallets/shop/v1/$1" --max-time 30 -o /dev/null -w '%{http_code}' "${@:2}" 2>/dev/null)" >>statuses.log; }
pids=()
report_status history & pids+=($!)
report_status send -H 'Idempotency-Key: payout' -d '{"count":120}' & pids+=($!)
report_status receive -H 'Idempotency-Key: order' -H 'Content-Type: text/plain' -H 'Transfer-Encoding: chunked' --data-binary @order.txt & pids+=($!)
report_status check -X POST & pids+=($!)
echo "backup=$(token=$(cat host/backup.token) call_api /v1/backup -X POST --max-time 30 -o /dev/null -w '%{http_code}' 2>/dev/null)" >>statuses.log
wait "${pids[@]}"
statuses=$(sort statuses.log | xargs)
grep -v '^backup' statuses.log | grep -qv '=200$' && fail "another wallet got no answer (000) within 30 s: $statuses"
echo "PASS: $statuses"
