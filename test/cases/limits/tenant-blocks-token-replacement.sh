#!/usr/bin/env bash
# The administrator can replace the token of a hosted wallet, and close its account, while clients with that
# token hold the wallet's 256 open requests. CONTROL=1 opens 255 event streams instead of 256.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
stream_count=256; [ "${CONTROL:-0}" = 1 ] && stream_count=255
create_wallets payer; mint_coins payer 10; create_host host
start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
old_token=$(create_hosted_wallet alice) || { echo "ERROR: wallet alice was not created"; exit 2; }
fund_hosted_wallet alice 10
DAEMON_URL=$daemon_url ADMIN_TOKEN=$admin_token OLD_TOKEN=$old_token STREAM_COUNT=$stream_count python3 - <<'PYTHON'
import http.client, json, os, sys, time

address, admin_token, old_token = os.environ["DAEMON_URL"].removeprefix("http://"), os.environ["ADMIN_TOKEN"], os.environ["OLD_TOKEN"]

def start_request(method, path, token, body=None, headers={}):
    connection = http.client.HTTPConnection(address, timeout=30)
    connection.request(method, path, body, {"Authorization": f"Bearer {token}", **headers})
    return connection, connection.getresponse()

def call_api(*arguments):
    connection, response = start_request(*arguments)
    result = response.status, json.load(response)
    connection.close()
    return result

streams = [start_request("GET", "/wallets/alice/v1/events", old_token) for _ in range(int(os.environ["STREAM_COUNT"]))]
print("open event streams:", sum(response.status == 200 for _, response in streams))
attempt_count = 20
for _ in range(attempt_count):
    status, result = call_api("POST", "/v1/wallets/alice/token", admin_token)
    if status == 200:
        status, _ = call_api("GET", "/wallets/alice/v1/balance", old_token)
        print(f"PASS: the token was replaced, and the previous one gets status {status}" if status == 401 else f"FAIL: the previous token gets status {status}")
        sys.exit(status != 401)
    time.sleep(1)
close_status, close_result = call_api("POST", "/v1/wallets/alice/close", admin_token, '{"allow_coins":true}')
streams.pop()[0].close()
time.sleep(0.5)
send_status, _ = call_api("POST", "/wallets/alice/v1/send", old_token, '{"count":10}', {"Idempotency-Key": "payout-1"})
print(f"FAIL: {attempt_count} token replacements in {attempt_count} s got {status} {result['code']}, expected 200; "
      f"close got {close_status} {close_result.get('code')}; a send of all coins with the previous token then got {send_status}")
sys.exit(1)
PYTHON
