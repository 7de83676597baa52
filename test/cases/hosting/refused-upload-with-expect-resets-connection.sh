#!/usr/bin/env bash
# A client sends "Expect: 100-continue" and then its body without waiting, as RFC 9110 10.1.1 permits and Python's urllib does.
# It posts a payment of 20,000 coins with a replaced token. Expected: status 401. CONTROL=1 omits the header.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
create_wallets payer payee; mint_coins payer 20000; send_payment payer 20000 payment.txt
start_daemon payee
python3 - "$daemon_url" "${CONTROL:-0}" <<'PYTHON'
import collections, json, sys, urllib.error, urllib.request
body = json.dumps({"payment": open("payment.txt").read()}).encode()
headers = {"Authorization": "Bearer replaced", "Idempotency-Key": "order-17"}
if sys.argv[2] != "1":
    headers["Expect"] = "100-continue"
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
def post_payment():
    try:
        return opener.open(urllib.request.Request(f"{sys.argv[1]}/v1/receive", body, headers), timeout=30).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError as error:
        return type(getattr(error, "reason", error)).__name__
results = collections.Counter(post_payment() for _ in range(20))
has_failed = set(results) != {401}
print(f"{'FAIL' if has_failed else 'PASS'}: 20 posts of {len(body)} bytes gave {dict(results)}, expected status 401")
sys.exit(has_failed)
PYTHON
