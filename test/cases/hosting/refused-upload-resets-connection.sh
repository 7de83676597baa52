#!/usr/bin/env bash
# A 4xx answer to a large payment reaches the Python client in internal/walletapi/testdata. CONTROL=1 posts a payment of 3 coins.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/hosted.bash"
coin_count=20000; [ "${CONTROL:-0}" = 1 ] && coin_count=3
create_wallets payer; mint_coins payer $coin_count; send_payment payer $coin_count payment.txt
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
start_daemon host
create_hosted_wallet alice; old_token=$(get_field token <setup.log)
call_setup /v1/wallets/alice/token -X POST; new_token=$(get_field token <setup.log)
call_setup /v1/wallets/alice/close -X POST
python3 - "$base_url" "$old_token" "$new_token" <<'PYTHON'
import json, sys, urllib.error, urllib.request
base_url, old_token, new_token = sys.argv[1:]
body = json.dumps({"payment": open("payment.txt").read()}).encode()
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
def post_payment(token):
    request = urllib.request.Request(f"{base_url}/wallets/alice/v1/receive", body, {"Authorization": f"Bearer {token}", "Idempotency-Key": "order-17"})
    try:
        return opener.open(request, timeout=30).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError as error:
        return type(getattr(error, "reason", error)).__name__
failures = []
for token, expected_status in (old_token, 401), (new_token, 410):
    results = [post_payment(token) for _ in range(5)]
    if expected_status not in results:
        failures.append(f"5 attempts gave {set(results)}, expected status {expected_status}")
print("FAIL: " + "; ".join(failures) if failures else "PASS: the client gets 401 and 410")
sys.exit(bool(failures))
PYTHON
