#!/usr/bin/env bash
# docs/accounts.md: a damaged wallet answers data_damaged, the others keep working, and "recover": true replaces it.
# One bit flips in the branch page of wallet.db that links the newest wallets. CONTROL=1 flips it in the branch page of the oldest.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
wallet_count=300 branch_index=-1 damaged_id=user-300
[ "${CONTROL:-0}" = 1 ] && branch_index=0 damaged_id=user-1
create_wallets payer; mint_coins payer 10; create_host host
start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
for index in $(seq $wallet_count); do call_api /v1/wallets --fail -d "{\"id\":\"user-$index\"}" -o /dev/null || { echo "ERROR: wallet $index was not created"; exit 2; }; done
fund_hosted_wallet $damaged_id 10
stop_daemon
python3 - host/wallet.db $branch_index <<'PYTHON' || { echo "ERROR: wallet.db has an unexpected layout"; exit 2; }
import struct, sys
data = bytearray(open(sys.argv[1], "rb").read())
def list_children(page):
    kind, count = struct.unpack_from("<HH", data, page + 8)
    assert kind == 1
    for slot in range(page + 16, page + 16 + 16 * count, 16):
        offset, key_size, child = struct.unpack_from("<IIQ", data, slot)
        yield bytes(data[slot + offset:slot + offset + key_size]), 4096 * child
# The catalog has wallet number 2^32 - 1.
branches = [page for key, page in list_children(4096 * struct.unpack_from("<Q", data, 32)[0]) if key[:4] != b"\xff" * 4]
page = branches[int(sys.argv[2])]
print(f"flipping one bit in a branch page with {len(list(list_children(page)))} leaves, of {len(branches)} such pages")
data[page + 100] ^= 1
open(sys.argv[1], "wb").write(data)
PYTHON
start_daemon host || fail "no wallet is served: $(cat serve.log)"
echo "host balance: $(call_api /v1/host/balance)"
for _ in 1 2 3; do recover_status=$(call_api /v1/wallets -d "{\"id\":\"$damaged_id\",\"recover\":true}" -o recover.json -w '%{http_code}'); done
create_status=$(call_api /v1/wallets -d '{"id":"newcomer"}' -o created.json -w '%{http_code}')
[ "$recover_status" = 200 ] && [ "$create_status" = 200 ] ||
	fail "recover of $damaged_id got $recover_status three times, and a new wallet got $create_status, expected 200: $(cat recover.json)"
call_api "/wallets/$damaged_id/v1/balance" | grep -q '"owned":10,' || fail "$damaged_id does not own 10 coins after recover"
echo "PASS: $damaged_id was recovered, and a new wallet was created"
