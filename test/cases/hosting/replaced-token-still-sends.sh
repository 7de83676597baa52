#!/usr/bin/env bash
# A request whose body arrives after the replacement of its token must not spend. The client sends the headers of
# POST /v1/send before the replacement and the body BODY_DELAY_SECONDS after it, when the wallet has received its first coins.
# CONTROL=1 also sends the headers after the replacement.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
create_wallets payer payee; mint_coins payer 10; send_payment payer 10 deposit.txt; create_host host
start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
old_token=$(create_hosted_wallet alice) || { echo "ERROR: wallet alice was not created"; exit 2; }
DAEMON_URL=$daemon_url ADMIN_TOKEN=$admin_token OLD_TOKEN=$old_token python3 - <<'PYTHON' || { echo "ERROR: the client failed"; exit 2; }
import http.client, json, os, time

address, admin_token, old_token = os.environ["DAEMON_URL"].removeprefix("http://"), os.environ["ADMIN_TOKEN"], os.environ["OLD_TOKEN"]
is_control, send_body = os.environ.get("CONTROL") == "1", b'{"count":10}'

def call_api(method, path, token, body=None, headers={}):
    connection = http.client.HTTPConnection(address, timeout=30)
    connection.request(method, path, body, {"Authorization": f"Bearer {token}", **headers})
    response = connection.getresponse()
    return response.status, json.load(response)

def send_headers():
    connection = http.client.HTTPConnection(address, timeout=30)
    connection.putrequest("POST", "/wallets/alice/v1/send")
    for name, value in {"Authorization": f"Bearer {old_token}", "Idempotency-Key": "payout-1", "Content-Length": len(send_body)}.items():
        connection.putheader(name, value)
    connection.endheaders()
    return connection

connection = None if is_control else send_headers()
time.sleep(0.5)
status, result = call_api("POST", "/v1/wallets/alice/token", admin_token)
assert status == 200, result
assert call_api("GET", "/wallets/alice/v1/balance", old_token)[0] == 401
status, result = call_api("POST", "/wallets/alice/v1/receive", result["token"], open("deposit.txt").read(), {"Idempotency-Key": "deposit-1", "Content-Type": "text/plain"})
assert status == 200, result
time.sleep(float(os.environ.get("BODY_DELAY_SECONDS", 15)))
try:
    connection = connection or send_headers()
    connection.send(send_body)
    response = connection.getresponse()
    print("status of the send:", response.status)
    if response.status == 200:
        open("payout.txt", "w").write(json.load(response)["payment"])
except (OSError, http.client.HTTPException) as error:
    print("the daemon closed the connection:", error)
PYTHON
[ -e payout.txt ] || { echo "PASS: the replaced token did not spend"; exit 0; }
run_setup wallet receive payout.txt --dir payee
fail "${BODY_DELAY_SECONDS:-15} s after its replacement, a token got a valid payment of 10 coins that the wallet had received after the replacement"
