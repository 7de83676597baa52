#!/usr/bin/env bash
# openapi.yaml: "After an error, the connection closes before the end of the chunked body." A backup that the daemon aborts must also look
# incomplete to a client of HTTP/1.0, which nginx is by default. One bit of a late history row is flipped, so the backup fails near its end.
# With NGINX_PROGRAM set to that program, curl uses HTTP/1.1 through it. CONTROL=1 flips no bit.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
operation_count=6000
create_wallets shop; mint_coins shop $operation_count
start_daemon shop || { echo "ERROR: the daemon did not start"; exit 2; }
# Random keys make the compressed history longer than the first line of a backup, 1 MiB.
DAEMON_URL=$daemon_url ADMIN_TOKEN=$admin_token OPERATION_COUNT=$operation_count python3 - <<'PYTHON' || { echo "ERROR: a send failed"; exit 2; }
import concurrent.futures, http.client, os, secrets
def send_coin(_):
    connection = http.client.HTTPConnection(os.environ["DAEMON_URL"].removeprefix("http://"), timeout=60)
    connection.request("POST", "/v1/send", '{"count":1}', {"Authorization": f"Bearer {os.environ['ADMIN_TOKEN']}", "Idempotency-Key": secrets.token_urlsafe(190)})
    assert connection.getresponse().status == 200
with concurrent.futures.ThreadPoolExecutor(100) as pool:
    list(pool.map(send_coin, range(int(os.environ["OPERATION_COUNT"]))))
PYTHON
stop_daemon
run_setup wallet cancel --all --dir shop --yes --timeout 60s
[ "${CONTROL:-0}" = 1 ] || python3 - shop/wallet.db <<'PYTHON' || { echo "ERROR: wallet.db has an unexpected layout"; exit 2; }
import struct, sys
data = bytearray(open(sys.argv[1], "rb").read())
def list_rows(page):
    kind, count = struct.unpack_from("<HH", data, page + 8)
    for slot in range(page + 16, page + 16 + 16 * count, 16):
        if kind == 1:
            yield from list_rows(4096 * struct.unpack_from("<Q", data, slot + 8)[0])
        else:
            start = slot + struct.unpack_from("<I", data, slot + 4)[0]
            yield data[start + 4], start
# Table 3 is the history. The row is 100 before the newest, which opening the wallet does not read.
data[[start for table, start in list_rows(4096 * struct.unpack_from("<Q", data, 32)[0]) if table == 3][-100] + 40] ^= 1
open(sys.argv[1], "wb").write(data)
PYTHON
start_daemon shop || { echo "ERROR: the daemon did not restart: $(cat serve.log)"; exit 2; }
curl_flags=(--http1.0)
if [ -n "${NGINX_PROGRAM:-}" ]; then
	cat >nginx.conf <<CONFIGURATION
daemon off; master_process off; pid nginx.pid; events {}
http { access_log off; client_body_temp_path t1; proxy_temp_path t2; fastcgi_temp_path t3; uwsgi_temp_path t4; scgi_temp_path t5;
	server { listen unix:$directory/nginx.socket; client_max_body_size 64m; location / { proxy_pass $daemon_url; } } }
CONFIGURATION
	"$NGINX_PROGRAM" -p "$directory" -c nginx.conf -e nginx.log & sleep 1
	curl_flags=(--unix-socket "$directory/nginx.socket")
fi
token=$(cat shop/backup.token) call_api /v1/backup -X POST --fail "${curl_flags[@]}" -o shop.backup; curl_code=$?
grep 'backup aborted' serve.log | cut -c1-200
if [ $curl_code != 0 ]; then
	grep -q -e 'backup aborted' -e 'status=[45]' serve.log || { echo "ERROR: curl exited with $curl_code, and the daemon logged no failure"; exit 2; }
	echo "PASS: curl reported the failed backup with exit code $curl_code"; exit 0
fi
"$lodestone" wallet restore shop.backup --dir restored >restore.log 2>&1 ||
	fail "curl --fail got status 200 and exit code 0 for $(stat -c %s shop.backup) bytes, which restore refuses: $(cat restore.log)"
echo "PASS: the backup was restored"
