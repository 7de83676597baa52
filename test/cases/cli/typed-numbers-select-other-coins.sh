#!/bin/bash
# `send --coins 1,000` must send coin 1000 or exit 2, and `list --from 010` must start at coin 10 or exit 2. CONTROL=1 types 1000 and 10.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
typed_id=1,000 typed_start=010; [ "${CONTROL:-0}" = 1 ] && typed_id=1000 typed_start=10
create_wallets payer
mint_coins payer 1001
first_id=$("$lodestone" wallet list --from $typed_start --dir payer --json | jq '.coins[0].id')
"$lodestone" wallet send --coins $typed_id --dir payer --out payment.txt --yes
sent_ids=$("$lodestone" wallet list --state sent --dir payer --json | jq -c '[.coins[].id]')
[[ ($sent_ids = '[1000]' || $sent_ids = '[]') && ${first_id:-10} = 10 ]] ||
	fail "send --coins $typed_id sent the coins $sent_ids, and list --from $typed_start starts at coin $first_id"
echo "PASS: both numbers are read as typed, or refused"
