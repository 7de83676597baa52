#!/bin/bash
# Downloads a backup at about 20 kB/s from a daemon with GOMEMLIMIT=128MiB, and meanwhile sends 200 coins. The send must not wait for the download.
# CONTROL=1 downloads at full speed.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
. "$support_directory/large_history.bash"
create_wallets shop
mint_coins shop 5300
GOMEMLIMIT=128MiB start_daemon shop
grow_history 5000
read_delay=0.1; is_control && read_delay=0
# The segment size and receive buffer are those of a remote client; loopback would buffer the whole backup.
python3 - "${daemon_url##*:}" $read_delay <<'PYTHON' &
import socket, sys, time
connection = socket.socket()
connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
connection.connect(("127.0.0.1", int(sys.argv[1])))
token = open("shop/backup.token").read().strip()
connection.sendall(f"POST /v1/backup HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\nConnection: close\r\n\r\n".encode())
with open("download", "wb", buffering=0) as output:
    while data := connection.recv(2048):
        output.write(data)
        time.sleep(float(sys.argv[2]))
PYTHON
wait_until 20 test -s download || abort_case "the download did not start"
send_coins() { call_api /v1/send -H "Idempotency-Key: order-$1" -d "{\"count\":$1}" --max-time 15 -o /dev/null -w '%{http_code} %{time_total}' 2>/dev/null; }
echo "send of 100 coins: $(send_coins 100)"
result=$(send_coins 200)
echo "send of 200 coins: $result; $(stat -c %s download) bytes downloaded"
call_api /metrics | grep -E '^lodestone_wallet_reserved_bytes'
[ "${result% *}" = 200 ] || fail "a send of 200 coins got no response in 15 s while a backup was downloading"
echo "PASS: the send finished beside the backup"
