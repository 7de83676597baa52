#!/usr/bin/env bash
# wallet.db is replaced with an older copy. With --json, every line of standard error must be JSON. CONTROL=1 keeps the database.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer; mint_coins payer 5; cp payer/wallet.db earlier.db; send_payment payer 1 payment
[ "${CONTROL:-0}" = 1 ] || cp earlier.db payer/wallet.db
"$lodestone" wallet balance --dir payer --json 2>errors.txt; cat errors.txt
plain_count=$(grep -vc '^{' errors.txt)
[ "$plain_count" = 0 ] || fail "$plain_count lines of standard error are not JSON"
echo "PASS: standard error has only JSON"
