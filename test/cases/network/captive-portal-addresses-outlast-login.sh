#!/usr/bin/env bash
# celzero/rethink-app#3077: until the user logs in, a captive portal resolves every name to its own address. A running wallet tries a payment,
# and the user logs in 46 s after the wallet's start. Expected: the next `receive` succeeds in its default timeout, as that of a new process does.
# CONTROL=1 makes the lookups fail until the login instead. The script runs in private mount and network namespaces.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount --net bash "$0"
export GOMAXPROCS=2
ip link set lo up || { echo "ERROR: cannot configure the network namespace"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"; . "$support_directory/dns.bash"
run_setup fleet up --dir fleet
create_wallets payer payee other; mint_coins payer 3; for name in first second third; do send_payment payer 1 "$name.txt"; done
post_payment() { call_api /v1/receive -H "Idempotency-Key: $1" -H 'Content-Type: text/plain' --data-binary "@$1.txt" --fail-with-body >response.json 2>/dev/null; }
cp records.txt real-records.txt; ip address add 198.51.100.1/32 dev lo
if is_control; then : >records.txt; else echo '* 198.51.100.1' >>records.txt; fi
start_daemon payee; start_time=$SECONDS
post_payment first && abort_case "a payment succeeds before the login"
sleep $((start_time + 46 - SECONDS))
cp real-records.txt records.txt; login_time=$SECONDS
run_setup wallet receive third.txt --dir other
post_payment second && { echo "PASS: the first payment after the login is saved"; exit 0; }
error=$(jq -r .error response.json); wait_until 300 post_payment second
fail "after the login a new process receives at once, and the running wallet only after $((SECONDS - login_time)) s: $error"
