#!/usr/bin/env bash
# The Python client in internal/walletapi/testdata posts a payment of 110 coins (60 KB) with a wrong token, over TLS.
# Expected: every attempt gets status 401. CONTROL=1 posts 130 coins (71 KB).
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
coin_count=110; [ "${CONTROL:-0}" = 1 ] && coin_count=130
create_wallets payer payee; mint_coins payer $coin_count; send_payment payer $coin_count payment.txt
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out certificate.pem -subj /CN=localhost \
	-addext subjectAltName=IP:127.0.0.1 -days 1 2>/dev/null || { echo "ERROR: openssl failed"; exit 2; }
start_daemon payee --tls-cert certificate.pem --tls-key key.pem
python3 - "$daemon_url" <<'PYTHON'
import collections, json, ssl, sys, urllib.error, urllib.request
body = json.dumps({"payment": open("payment.txt").read()}).encode()
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile="certificate.pem")))
def post_payment():
    request = urllib.request.Request(f"{sys.argv[1]}/v1/receive", body, {"Authorization": "Bearer replaced", "Idempotency-Key": "order-17"})
    try:
        return opener.open(request, timeout=30).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError as error:
        return type(getattr(error, "reason", error)).__name__
results = collections.Counter(post_payment() for _ in range(200))
has_failed = set(results) != {401}
print(f"{'FAIL' if has_failed else 'PASS'}: 200 posts of {len(body)} bytes gave {dict(results)}, expected status 401")
sys.exit(has_failed)
PYTHON
