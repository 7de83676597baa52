#!/bin/bash
# A TCP proxy without UDP stands between a wallet daemon and server 0. It changes one bit in the length prefix of one request.
# Server 0 must answer the wallet again within 60 s. CONTROL=1 changes a bit in that request's body instead.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
create_wallets owner; mint_coins owner 5
server_address=$(sed -n "s/^address = '\(.*\)'/\1/p" fleet/fleet.toml | head -n 1)
python3 - "${server_address##*:}" "${CONTROL:-0}" <<'PYTHON' &
import os, socket, struct, sys, threading
server_port, is_control = int(sys.argv[1]), sys.argv[2] == "1"
def forward_replies(source, destination):
    try:
        while data := source.recv(65536): destination.sendall(data)
    except OSError: pass
def forward_requests(wallet):
    with wallet, socket.create_connection(("127.0.0.1", server_port)) as server, wallet.makefile("rb") as reader:
        threading.Thread(target=forward_replies, args=(server, wallet), daemon=True).start()
        try:
            while len(prefix := reader.read(4)) == 4:
                message = bytearray(prefix + reader.read(struct.unpack("<I", prefix)[0]))
                if os.path.exists("corrupt-next"):
                    os.remove("corrupt-next")
                    message[-1 if is_control else 2] ^= 2
                server.sendall(message)
        except OSError: pass
        server.shutdown(socket.SHUT_RDWR)
listener = socket.create_server(("127.0.0.1", 0))
print(listener.getsockname()[1], file=open("proxy-port", "w"), flush=True)
while True:
    connection = listener.accept()[0]
    print("connection", file=open("proxy.log", "a"), flush=True)
    threading.Thread(target=forward_requests, args=(connection,), daemon=True).start()
PYTHON
wait_until 10 test -s proxy-port || { echo "ERROR: the proxy did not start"; exit 2; }
sed -i "s/^address = '$server_address'/address = '127.0.0.1:$(cat proxy-port)'/" owner/fleet.toml
start_daemon owner
is_healthy() { call_api '/v1/check?timeout_ms=3000' -d '{}' >check.json; [ "$(jq .healthy check.json)" = 5 ]; }
wait_until 20 is_healthy || { cat check.json; echo "ERROR: the coins are not healthy through the proxy"; exit 2; }
touch corrupt-next; start_time=$SECONDS
is_healthy
[ ! -e corrupt-next ] || { echo "ERROR: the proxy changed no request"; exit 2; }
wait_until "${TIMEOUT_SECONDS:-60}" is_healthy; exit_code=$?
echo "connections: $(wc -l <proxy.log); last check: $(cut -c 1-250 check.json)"
[ $exit_code = 0 ] || fail "server 0 has not answered the wallet for $((SECONDS - start_time)) s after one changed bit"
echo "PASS: server 0 answered $((SECONDS - start_time)) s after the changed bit"
