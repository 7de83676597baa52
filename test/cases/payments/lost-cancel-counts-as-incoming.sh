#!/usr/bin/env bash
# A cancel is pending after an outage, and the payee claims the payment. Once `check` has reported the coins as
# claimed, the payer must not count them as incoming, the state of a pending receive or mint.
# CONTROL=1 omits the cancel.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
get_count() { grep -o "\"$1\":[0-9]*" | head -n 1 | cut -d: -f2; }
create_wallets payer payee; mint_coins payer 20; send_payment payer 5 payment
if [ "${CONTROL:-0}" != 1 ]; then
	run_setup fleet down --dir fleet --server "$(seq -s, 0 24)"
	"$lodestone" wallet cancel --all --yes --dir payer --timeout 1s >/dev/null 2>&1; exit_code=$?
	[ $exit_code = 3 ] || { echo "ERROR: cancel exits $exit_code, expected 3"; exit 2; }
	run_setup fleet up --dir fleet
fi
run_setup wallet receive payment --dir payee --timeout 60s
claimed_count=$("$lodestone" wallet check --dir payer --json 2>/dev/null | get_count claimed)
"$lodestone" wallet balance --dir payer
incoming_count=$("$lodestone" wallet balance --dir payer --json | get_count incoming)
[ "$incoming_count" = 0 ] || fail "check reports claimed=$claimed_count, and the payer, who has started no receive, then has incoming=$incoming_count"
echo "PASS: check reports claimed=$claimed_count, and the payer has incoming=0"
