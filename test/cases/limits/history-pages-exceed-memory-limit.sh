#!/usr/bin/env bash
# One hosted wallet, with its own token, reads 200 history pages of the documented largest size at once.
# Each may be refused with a 503, but a host with GOMEMLIMIT=256MiB must stay near that limit. CONTROL=1 reads pages of 100.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
limit_mib=256 operation_count=10000 page_size=10000; [ "${CONTROL:-0}" = 1 ] && page_size=100
create_wallets payer; for _ in 1 2; do mint_coins payer $((operation_count / 2)); done; create_host host
GOMEMLIMIT=${limit_mib}MiB start_daemon host && user_token=$(create_hosted_wallet shop) || { echo "ERROR: wallet shop was not created"; exit 2; }
fund_hosted_wallet shop $operation_count
DAEMON_URL=$daemon_url USER_TOKEN=$user_token DAEMON_PID=$daemon_pid LIMIT_MIB=$limit_mib OPERATION_COUNT=$operation_count PAGE_SIZE=$page_size python3 - <<'PYTHON'
import collections, concurrent.futures, http.client, os, re, sys, time, uuid

address, limit_mib = os.environ["DAEMON_URL"].removeprefix("http://"), int(os.environ["LIMIT_MIB"])

def call_api(method, path, body=None, headers={}):
    connection = http.client.HTTPConnection(address, timeout=120)
    connection.request(method, "/wallets/shop" + path, body, {"Authorization": f"Bearer {os.environ['USER_TOKEN']}", **headers})
    response = connection.getresponse()
    response.read()
    return response.status

def get_peak_mib():
    return int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{os.environ['DAEMON_PID']}/status").read())[1]) // 1024

with concurrent.futures.ThreadPoolExecutor(50) as pool:
    statuses = set(pool.map(lambda _: call_api("POST", "/v1/send", '{"count":1}', {"Idempotency-Key": f"payout-{uuid.uuid4()}"}), range(int(os.environ["OPERATION_COUNT"]))))
if statuses != {200}:
    print(f"ERROR: the sends got the statuses {statuses}")
    sys.exit(2)
peak_before_mib, start_time = get_peak_mib(), time.monotonic()
with concurrent.futures.ThreadPoolExecutor(200) as pool:
    status_counts = collections.Counter(pool.map(lambda _: call_api("GET", f"/v1/history?limit={os.environ['PAGE_SIZE']}"), range(200)))
# The binary's own pages count as resident, and not towards GOMEMLIMIT.
is_correct = get_peak_mib() <= limit_mib + 32
print("PASS:" if is_correct else "FAIL:", f"the reads got {dict(status_counts)} in {time.monotonic() - start_time:.1f} s, and raised the peak resident size "
      f"from {peak_before_mib} to {get_peak_mib()} MiB with a limit of {limit_mib} MiB")
sys.exit(not is_correct)
PYTHON
