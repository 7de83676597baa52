#!/usr/bin/env bash
# Six servers are down. One hosted wallet posts 192 payments, one after the other, whose last coin the other 19 cannot decide, and then stops.
# Another wallet of the host must still send and receive. CONTROL=1 leaves the coins decidable.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/undecidable.bash"
. "$support_directory/common.bash"; . "$support_directory/faults.bash"; . "$support_directory/database.bash"
create_wallets payer; mint_coins payer 500; create_host host
start_daemon host && mallory_token=$(create_hosted_wallet mallory) && create_hosted_wallet shop >/dev/null || abort_case "the wallets were not created"
fund_hosted_wallet shop 5; send_payment payer 1 order.txt; send_payment payer 192 coins.txt
stop_servers $(seq 19 24); is_control || make_undecidable coins.txt
python3 - "${daemon_url##*:}" "$mallory_token" <<'PYTHON' || abort_case "the client failed"
import base64, collections, hashlib, http.client, json, struct, sys
prefix, encoded = open("coins.txt").read().strip().split(":")
body, codes = base64.urlsafe_b64decode(encoded + "=" * (-len(encoded) % 4))[4:-8], collections.Counter()
for index in range(192):
    coin = body[16 + 408 * index:][:408]
    # 247 invented coins raise the payment's cost to 32.
    coins = b"".join(struct.pack(">II", id, 1000 + index) + bytes(400) for id in range(247)) + coin
    data = struct.pack(">I", 16 + len(coins)) + body[:16] + coins
    text = f"{prefix}:" + base64.urlsafe_b64encode(data + hashlib.sha256(f"{prefix}:".encode() + data).digest()[:8]).decode().rstrip("=")
    connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
    connection.request("POST", "/wallets/mallory/v1/receive?timeout_ms=150", json.dumps({"payment": text}), {"Authorization": f"Bearer {sys.argv[2]}", "Idempotency-Key": f"payment-{index}"})
    codes[json.load(connection.getresponse()).get("code")] += 1
print(dict(codes))
PYTHON
is_control || [ "$(call_api /wallets/mallory/v1/balance | jq '.owned == 0 and .incoming > 0')" = true ] || abort_case "the coins are not pending"
for _ in $(seq 6); do
	sleep 5
	send_code=$(call_api /wallets/shop/v1/send -H 'Idempotency-Key: payout' -d '{"count":1}' | jq -r '.code // "ok"')
	receive_code=$(call_api /wallets/shop/v1/receive -H 'Idempotency-Key: order' -H 'Content-Type: text/plain' --data-binary @order.txt | jq -r '.code // "ok"')
	[ "$send_code $receive_code" = "ok ok" ] && { echo "PASS: the other wallet sends and receives"; exit 0; }
done
call_api /wallets/mallory/v1/balance
fail "30 s after the last request of one wallet, another's send answers $send_code and its receive $receive_code"
