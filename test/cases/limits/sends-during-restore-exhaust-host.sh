#!/usr/bin/env bash
# A restored host with GOMEMLIMIT=256MiB starts, and its backend at once sends the 200 one-coin payouts that it had queued for
# a wallet of 20,000 coins. Each may be refused with a 503, but the daemon must stay near its limit, and the retries must finish in 60 s.
# No process fails. CONTROL=1 sends them after the restore has finished.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
coin_count=20000
create_wallets payer; for _ in 1 2 3 4; do mint_coins payer $((coin_count / 4)); done; create_host host
start_daemon host && create_hosted_wallet shop >/dev/null || { echo "ERROR: wallet shop was not created"; exit 2; }
fund_hosted_wallet shop $coin_count
run_setup wallet backup host.backup --dir host; stop_daemon
run_setup wallet restore --hosted host.backup --dir restored; cp -p host/api.token restored/
# The second restore starts another search, which relies on no earlier check.
close_gap restored; run_setup wallet restore --hosted host.backup --dir restored
LODESTONE=$lodestone ADMIN_TOKEN=$admin_token python3 - <<'PYTHON'
import collections, concurrent.futures, http.client, json, os, re, subprocess, sys, threading, time

limit_mib, send_count, timeout_seconds = 256, 200, 60
answer_counts, is_ready = collections.Counter(), threading.Event()

def call_api(method, path, body=None, headers={}):
    connection = http.client.HTTPConnection(address, timeout=max(deadline - time.monotonic(), 1))
    connection.request(method, path, body, {"Authorization": f"Bearer {os.environ['ADMIN_TOKEN']}", **headers})
    response = connection.getresponse()
    return response.status, json.load(response)

def send_payout(index):
    """Repeats the request after each 5xx status, and returns whether it got 200 before the deadline."""
    is_ready.wait(30)
    while time.monotonic() < deadline:
        try:
            status, result = call_api("POST", "/wallets/shop/v1/send", '{"count":1}', {"Idempotency-Key": f"payout-{index}"})
        except OSError:
            return False
        answer_counts[result.get("code", "ok")] += 1
        if status < 500:
            return status == 200
        time.sleep(1)
    return False

pool = concurrent.futures.ThreadPoolExecutor(send_count)
results = pool.map(send_payout, range(send_count))
daemon = subprocess.Popen([os.environ["LODESTONE"], "wallet", "serve", "--dir", "restored", "--listen", "127.0.0.1:0", "--json"],
                          env={**os.environ, "GOMEMLIMIT": f"{limit_mib}MiB"}, stdout=subprocess.PIPE, stderr=open("restored.log", "w"))
try:
    address, deadline = json.loads(daemon.stdout.readline())["url"].removeprefix("http://"), time.monotonic() + timeout_seconds
    while os.environ.get("CONTROL") == "1" and call_api("GET", "/wallets/shop/v1/balance")[1].get("restore_unfinished") and time.monotonic() < deadline:
        time.sleep(0.1)
    is_ready.set()
    finished_count = sum(results)
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{daemon.pid}/status").read())[1]) // 1024
except Exception as error:
    print(f"ERROR: the client failed: {error!r}")
    sys.exit(2)
finally:
    daemon.kill()
summary = (f"{finished_count} of {send_count} sends finished in {time.monotonic() - deadline + timeout_seconds:.1f} s, with the answers {dict(answer_counts)}; "
           f"peak resident size {peak_mib} MiB with a limit of {limit_mib} MiB")
# The binary's own pages count as resident, and not towards GOMEMLIMIT.
is_correct = finished_count == send_count and peak_mib <= limit_mib + 32
print("PASS:" if is_correct else "FAIL:", summary)
sys.exit(not is_correct)
PYTHON
