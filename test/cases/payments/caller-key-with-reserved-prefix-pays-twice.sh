#!/usr/bin/env bash
# docs/cli.md: with --idempotency-key, "every repeat gives the first result". That must hold for every key that the
# command accepts, also for one that starts with "unfinished-". CONTROL=1 uses a key without that prefix.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
count_coins() { "$lodestone" wallet balance --dir "$1" --json | grep -o "\"$2\":[0-9]*" | cut -d: -f2; }
key=unfinished-order-17
[ "${CONTROL:-0}" != 1 ] || key=open-order-17
create_wallets payer; mint_coins payer 10
for attempt in 1 2; do
	"$lodestone" wallet send 3 --dir payer --yes --idempotency-key "$key" >"payment$attempt"; exit_code=$?
	[ $exit_code = 0 ] || [ $exit_code = 2 ] || { echo "ERROR: send exits $exit_code"; exit 2; }
done
sent_count=$(count_coins payer sent)
[ "$sent_count" -le 3 ] || fail "two runs of 'send 3 --idempotency-key $key' sent $sent_count coins, expected 3"
echo "PASS: two runs sent $sent_count coins"
