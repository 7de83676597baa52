#!/usr/bin/env bash
# docs/amounts.md: "A `receive` or `preview` that then learns a unit with decimals exits with 15". A succession adds the unit USD
# while 25 shops are closed. Each runs `receive --require 12` on a payment of 0.12 USD, while the servers answer 1.5 s late.
# None may exit 0, which says that the price is paid. CONTROL=1 leaves out the delay.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/machines.bash"
create_wallets payer; mint_coins payer 300
for index in $(seq 25); do create_wallets "shop-$index"; send_payment payer 12 "payment-$index"; done
write_proposal unit --unit USD --decimals 2; enact_proposal unit $(seq 0 18)
for index in $(seq 0 24); do
	wait_until 30 has_sequence "$index" 1 || { echo "ERROR: server $index lacks the succession"; exit 2; }
done
for index in $(seq 25); do
	[ "${CONTROL:-0}" = 1 ] || kill -STOP "${server_pids[@]}"
	"$lodestone" wallet receive "payment-$index" --require 12 --dir "shop-$index" >result.txt 2>&1 & receive_pid=$!
	[ "${CONTROL:-0}" = 1 ] || { sleep 1.5; kill -CONT "${server_pids[@]}"; }
	wait $receive_pid || continue
	fail "receive --require 12 exits 0 in attempt $index: $(head -n 1 result.txt) The next balance: $("$lodestone" wallet balance --dir "shop-$index" --json | jq -c '{owned, unit}')"
done
echo "PASS: no receive reports 0.12 USD as the price 12"
