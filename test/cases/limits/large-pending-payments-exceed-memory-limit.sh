#!/usr/bin/env bash
# A shop with a memory limit of 128 MiB gets 100 payments of 4,000 coins, one after the other, while 13 servers are stopped.
# It may store or refuse each, but its resident size must stay near the limit, also after a restart.
# The coins are invented, which saves minting 400,000; without a quorum the wallet cannot tell. CONTROL=1 posts 10 payments.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
limit_mib=128 payment_count=100 payment_size=4000
[ "${CONTROL:-0}" != 1 ] || payment_count=10
get_peak_mib() { awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$daemon_pid/status"; }
create_wallets payer shop; mint_coins payer 1; send_payment payer 1 template.txt
run_setup fleet down --dir fleet --server "$(seq -s, 0 12)"
GOMEMLIMIT=${limit_mib}MiB start_daemon shop || { echo "ERROR: the shop's daemon did not start"; exit 2; }
python3 - "${daemon_url##*:}" "$admin_token" $payment_count $payment_size <<'PYTHON' || { echo "ERROR: the client failed"; exit 2; }
import base64, collections, hashlib, http.client, json, os, struct, sys
port, token, payment_count, payment_size = int(sys.argv[1]), sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
prefix, encoded = open("template.txt").read().strip().split(":")
fleet_id, codes = base64.urlsafe_b64decode(encoded + "=" * (-len(encoded) % 4))[4:20], collections.Counter()
for index in range(payment_count):
    body = fleet_id + b"".join(struct.pack(">II", 1 + index * payment_size + offset, 1) + os.urandom(400) for offset in range(payment_size))
    data = struct.pack(">I", len(body)) + body
    text = f"{prefix}:" + base64.urlsafe_b64encode(data + hashlib.sha256(f"{prefix}:".encode() + data).digest()[:8]).decode().rstrip("=")
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.request("POST", "/v1/receive?timeout_ms=100", text, {"Authorization": f"Bearer {token}", "Idempotency-Key": f"order-{index}", "Content-Type": "text/plain"})
    codes[json.load(connection.getresponse()).get("code")] += 1
print("answers:", dict(codes))
PYTHON
call_api /v1/balance; first_peak_mib=$(get_peak_mib)
stop_daemon KILL
GOMEMLIMIT=${limit_mib}MiB start_daemon shop || { echo "ERROR: the shop's daemon did not restart"; exit 2; }
sleep 3; second_peak_mib=$(get_peak_mib); stop_daemon KILL
summary="peak resident size $first_peak_mib MiB, and $second_peak_mib MiB after a restart, with a limit of $limit_mib MiB"
# The binary's own pages count as resident, and not towards GOMEMLIMIT.
[ $first_peak_mib -le $((limit_mib + 32)) ] && [ $second_peak_mib -le $((limit_mib + 32)) ] || fail "$summary"
echo "PASS: $summary"
