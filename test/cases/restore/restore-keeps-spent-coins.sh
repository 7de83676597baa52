#!/usr/bin/env bash
# docs/wallet.md: `restore` "drops spent ones". A payee saves a payment while 11 servers are down. Those return, and
# two of the other 14 stop, so 23 serve. The payer's restore must drop the coins or fail; it must not list them
# as owned. CONTROL=1 keeps those two running.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
count_coins() { "$lodestone" wallet balance --dir "$1" --json 2>/dev/null | grep -o "\"$2\":[0-9]*" | cut -d: -f2; }
create_wallets payer payee; mint_coins payer 3
run_setup wallet backup backup --dir payer
send_payment payer 3 payment
run_setup fleet down --dir fleet --server "$(seq -s, 0 10)"
run_setup wallet receive payment --dir payee --timeout 60s
[ "${CONTROL:-0}" = 1 ] || run_setup fleet down --dir fleet --server 23,24
run_setup fleet up --dir fleet --server "$(seq -s, 0 10)"
"$lodestone" wallet restore backup --dir restored --timeout 60s; exit_code=$?
[ $exit_code = 0 ] || [ $exit_code = 3 ] || { echo "ERROR: restore exits $exit_code"; exit 2; }
owned_count=$(count_coins restored owned)
if [ $exit_code = 0 ] && [ "$owned_count" != 0 ]; then
	"$lodestone" wallet send "$owned_count" --dir restored --out second-payment --yes
	fail "restore exits 0 with owned=$owned_count, and their send exits $?, although the payee has saved all 3 coins"
fi
echo "PASS: restore exits $exit_code with owned=$owned_count"
