#!/usr/bin/env bash
# Two wallets of an encrypted host each have 60 clients that repeat a check of 340 coins, under GOMEMLIMIT=512MiB. A third is exported under another passphrase.
# The export must succeed, or be refused with the account still open. CONTROL=1 has 2 clients for each wallet.
case_directory=$(dirname "$(realpath "$0")"); . "$case_directory/common.bash"; . "$case_directory/database.bash"
wallet_ids=(shop-{1..2}) client_count=60; [ "${CONTROL:-0}" = 1 ] && client_count=2
create_wallets payer; mint_coins payer 690
LODESTONE_PASSPHRASE=host-passphrase create_host host
LODESTONE_PASSPHRASE=host-passphrase GOMEMLIMIT=512MiB start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
for id in "${wallet_ids[@]}"; do create_hosted_wallet "$id" >/dev/null || exit 2; fund_hosted_wallet "$id" 340; done
create_hosted_wallet customer >/dev/null || exit 2; fund_hosted_wallet customer 10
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
status=$(call_api /wallets/customer/v1/backup -d '{"passphrase":"own-passphrase"}' -o export.txt -w '%{http_code}')
[ "$status" = 200 ] && { echo "PASS: the account was exported"; exit 0; }
balance_status=$(call_api /wallets/customer/v1/balance -o /dev/null -w '%{http_code}')
[ "$balance_status" = 200 ] || fail "the export answered $status $(cat export.txt), but the account is closed: its balance answers $balance_status"
echo "PASS: the export was refused, and the account is open"
