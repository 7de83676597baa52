#!/usr/bin/env bash
# One branch page of a host with 16,000 wallets reads as zeros, and the backup job runs 'wallet backup --json' with 4 GiB of data memory.
# Expected: one JSON error that names the damage. CONTROL=1 omits --json.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
create_host host; start_daemon host || exit 2
python3 - "${daemon_url#http://}" "$admin_token" <<'PYTHON' || { echo "ERROR: the wallets were not created"; exit 2; }
import concurrent.futures, http.client, sys
def create_wallets(start):
    connection = http.client.HTTPConnection(sys.argv[1])
    for index in range(start, 16000, 16):
        connection.request("POST", "/v1/wallets", '{"id":"wallet-%d"}' % index, {"Authorization": "Bearer " + sys.argv[2]})
        response = connection.getresponse(); body = response.read(); assert response.status < 300, body
list(concurrent.futures.ThreadPoolExecutor(16).map(create_wallets, range(16)))
PYTHON
stop_daemon
edit_database host/wallet.db "
page = 4096 * struct.unpack_from('<Q', data, root + 24)[0]
data[page:page + 4096] = bytes(4096)"
json_flag=--json; [ "${CONTROL:-0}" != 1 ] || json_flag=
(ulimit -c 0 -d $((4 << 20)); exec timeout 120 "$lodestone" wallet backup host.backup --dir host $json_flag) 2>backup.log; exit_code=$?
echo "backup exits $exit_code with $(wc -c <backup.log) bytes of standard error, of which $(grep -o 'hosted wallet is damaged' backup.log | wc -l) warnings"
grep -q 'out of memory\|cannot allocate memory' backup.log && fail "backup --json ran out of 4 GiB of memory: $(grep -m 1 'out of memory\|cannot allocate memory' backup.log)"
grep -q skip_damaged backup.log || fail "backup exits $exit_code without naming the damage"
echo "PASS: the backup reports the damage"
