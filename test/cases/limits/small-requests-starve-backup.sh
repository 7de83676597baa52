#!/usr/bin/env bash
# Three hosted wallets of 340 coins each have 16 clients that repeat a check, under GOMEMLIMIT=128MiB. No client is slow, and no process fails.
# `wallet backup` must succeed meanwhile. CONTROL=1 has 2 clients for each wallet.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
wallet_ids=(shop-{1..3}) client_count=16; [ "${CONTROL:-0}" = 1 ] && client_count=2
create_wallets payer; mint_coins payer 1020; create_host host
GOMEMLIMIT=128MiB start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
for id in "${wallet_ids[@]}"; do create_hosted_wallet "$id" >/dev/null || exit 2; fund_hosted_wallet "$id" 340; done
# Each client repeats a check of its wallet until the case ends.
python3 - "${daemon_url##*:}" "$admin_token" "$client_count" "${wallet_ids[@]}" 2>clients.log <<'PYTHON' &
import http.client, sys, threading, time
def repeat_checks(wallet_id):
    connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]))
    while True:
        connection.request("POST", f"/wallets/{wallet_id}/v1/check", None, {"Authorization": f"Bearer {sys.argv[2]}"})
        connection.getresponse().read()
for wallet_id in sys.argv[4:] * int(sys.argv[3]):
    threading.Thread(target=repeat_checks, args=(wallet_id,), daemon=True).start()
time.sleep(240)
PYTHON
count_checks() { grep -c 'check.*"status":200' serve.log; }
for _ in $(seq 300); do [ "$(count_checks)" -ge 100 ] && break; sleep 0.2; done
[ "$(count_checks)" -ge 100 ] || { echo "ERROR: fewer than 100 checks succeeded in 60 s"; exit 2; }
start_time=$SECONDS
"$lodestone" wallet backup --dir host host.backup >backup.log 2>&1; exit_code=$?
summary="exits $exit_code after $((SECONDS - start_time)) s, beside $(count_checks) successful checks"
[ $exit_code = 0 ] || fail "wallet backup $summary: $(cat backup.log)"
echo "PASS: wallet backup $summary"
