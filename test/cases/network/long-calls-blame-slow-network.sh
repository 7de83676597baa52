#!/usr/bin/env bash
# While 13 servers are down, 500 clients each repeat a pending receive with a timeout of 2.5 s, for 15 s, on loopback.
# Expected: no reply blames a slow network connection for the outage. CONTROL=1 has 5 clients.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
client_count=500; is_control && client_count=5
create_wallets payer shop; mint_coins payer $client_count
for index in $(seq $client_count); do send_payment payer 1 "payment-$index"; done
start_daemon shop; stop_servers $(seq 0 12)
python3 - "$daemon_url" "$daemon_token" $client_count >replies.txt <<'PYTHON'
import http.client, sys, threading, time
url, token, client_count = sys.argv[1:]
deadline, replies = time.monotonic() + 15, []
def repeat_receive(index):
    connection, payment = http.client.HTTPConnection(url.removeprefix("http://")), open(f"payment-{index}").read()
    while (start_time := time.monotonic()) < deadline:
        connection.request("POST", "/v1/receive?timeout_ms=2500", payment, {"Authorization": "Bearer " + token, "Idempotency-Key": str(index), "Content-Type": "text/plain"})
        reply = connection.getresponse().read().decode().strip()
        replies.append(f"{time.monotonic() - start_time:.2f} {reply}")
threads = [threading.Thread(target=repeat_receive, args=(index + 1,)) for index in range(int(client_count))]
for thread in threads: thread.start()
for thread in threads: thread.join()
print("\n".join(replies))
PYTHON
reply_count=$(grep -c no_quorum replies.txt) || abort_case "no reply has the code no_quorum"
echo "slowest call: $(sort -n replies.txt | tail -n 1 | cut -d ' ' -f 1) s; right count: $(grep -c '(12 of 25' replies.txt); daemon $(grep VmHWM "/proc/$daemon_pid/status")"
stop_daemon
slow_count=$(grep -c 'slow network connection' replies.txt) && fail "$slow_count of $reply_count replies blame a slow network connection while 13 servers are down, expected 0"
echo "PASS: none of $reply_count replies blames the network"
