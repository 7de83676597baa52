"""Usage: PORT COIN_FILE PAYMENT_COUNT UNDECIDABLE_COUNT WALLET_ID:TOKEN...

Posts up to PAYMENT_COUNT payments of 248 coins to each hosted wallet, until it refuses one. UNDECIDABLE_COUNT coins of each are from
the payment in COIN_FILE, which the caller has made undecidable. The others are invented.
"""
import base64
import collections
import hashlib
import http.client
import json
import pathlib
import struct
import sys

COIN_SIZE = 408
port, payment_count, undecidable_count = int(sys.argv[1]), int(sys.argv[3]), int(sys.argv[4])
prefix, encoded = pathlib.Path(sys.argv[2]).read_text().strip().split(":")
body = base64.urlsafe_b64decode(encoded + "=" * (-len(encoded) % 4))[4:-8]
unused_coins = (body[offset:offset + COIN_SIZE] for offset in range(16, len(body), COIN_SIZE))
for wallet_id, token in (argument.split(":") for argument in sys.argv[5:]):
    codes: collections.Counter[str] = collections.Counter()
    for index in range(payment_count):
        coins = b"".join(struct.pack(">II", id, 1000 + index) + bytes(COIN_SIZE - 8) for id in range(248 - undecidable_count))
        for _, coin in zip(range(undecidable_count), unused_coins):
            coins += coin
        data = struct.pack(">I", 16 + len(coins)) + body[:16] + coins
        text = f"{prefix}:" + base64.urlsafe_b64encode(data + hashlib.sha256(f"{prefix}:".encode() + data).digest()[:8]).decode().rstrip("=")
        connection = http.client.HTTPConnection("127.0.0.1", port)
        connection.request("POST", f"/wallets/{wallet_id}/v1/receive?timeout_ms=150", json.dumps({"payment": text}),
                           {"Authorization": f"Bearer {token}", "Idempotency-Key": f"payment-{index}"})
        codes[json.load(connection.getresponse()).get("code")] += 1
        if codes["busy"]:
            break
    print(wallet_id, dict(codes))
