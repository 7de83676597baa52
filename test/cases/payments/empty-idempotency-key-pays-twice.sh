#!/bin/bash
# Repeats `send` and `mint` with an --idempotency-key whose value is empty, as an unset shell variable gives.
# The commands must refuse the value, or make one change. CONTROL=1 passes a nonempty key.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer
mint_coins payer 10
send_key="" mint_key=""
[ "${CONTROL:-0}" = 1 ] && send_key=order-1 mint_key=issue-1
for _ in 1 2; do
	"$lodestone" wallet send 3 --dir payer --yes --json --idempotency-key "$send_key" >>send.json; echo "send exits $?"
	"$lodestone" mint 5 --dir payer --key fleet/mint-key.toml --yes --json --idempotency-key "$mint_key" >/dev/null; echo "mint exits $?"
done
run_setup wallet balance --dir payer --json
sent_count=$(jq .sent setup.log) minted_count=$(jq '.owned + .sent - 10' setup.log)
[ "$sent_count" -le 3 ] && [ "$minted_count" -le 5 ] ||
	fail "one repeated command line with --idempotency-key sent $sent_count coins, expected at most 3, and minted $minted_count, expected at most 5"
echo "PASS: $sent_count coins sent and $minted_count minted"
