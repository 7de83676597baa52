# Usage: alter_payment.py FIRST_SERVER LAST_SERVER <payment >altered. Inverts one byte of those servers' spend tokens, and recomputes the checksum.
import base64
import hashlib
import sys

prefix, encoded = sys.stdin.read().strip().split(":")
data = bytearray(base64.urlsafe_b64decode(encoded + "=" * (-len(encoded) % 4))[:-8])
for coin_offset in range(20, len(data), 408):
    for server in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        data[coin_offset + 8 + 16 * server] ^= 0xFF
data += hashlib.sha256(f"{prefix}:".encode() + data).digest()[:8]
print(f"{prefix}:{base64.urlsafe_b64encode(data).decode().rstrip('=')}")
