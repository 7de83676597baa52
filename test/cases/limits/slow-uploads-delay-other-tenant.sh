#!/usr/bin/env bash
# Two hosted wallets each announce an upload of 64 MiB, and send a byte every 2 s.
# Expected: a third wallet's preview of 200 coins is answered within 12 s, as beside silent uploads. CONTROL=1 leaves out the second wallet's upload.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/faults.bash"; . "$support_directory/database.bash"
create_wallets payer; mint_coins payer 200; send_payment payer 200 payment.txt; create_host host
start_daemon host && create_hosted_wallet shop >/dev/null || abort_case "the host did not start"
uploaders=("first:$(create_hosted_wallet first)")
is_control || uploaders+=("second:$(create_hosted_wallet second)")
python3 - "${daemon_url##*:}" "${uploaders[@]}" <<'PYTHON' &
import socket, sys, time
connections = []
for wallet_id, token in (argument.split(":") for argument in sys.argv[2:]):
    connections.append(socket.create_connection(("127.0.0.1", int(sys.argv[1]))))
    connections[-1].sendall(f"POST /wallets/{wallet_id}/v1/preview HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
                            f"Content-Length: {64 << 20}\r\n\r\n".encode() + b" " * 8192)
for _ in range(30):
    time.sleep(2)
    for connection in connections:
        connection.sendall(b" ")
PYTHON
has_reserved_uploads() { call_api /metrics | awk -v expected=$((${#uploaders[@]} << 26)) '$1 == "lodestone_wallet_reserved_bytes" && $2 == expected { is_found = 1 } END { exit !is_found }'; }
for _ in $(seq 50); do has_reserved_uploads && break; sleep 0.2; done
has_reserved_uploads || abort_case "the uploads reserved no memory"
status=$(call_api /wallets/shop/v1/preview --max-time 12 -o /dev/null -w '%{http_code}' -H 'Content-Type: text/plain' --data-binary @payment.txt 2>/dev/null)
[ "$status" = 200 ] || fail "the third wallet's preview has status $status after 12 s"
echo "PASS: the third wallet's preview is answered"
