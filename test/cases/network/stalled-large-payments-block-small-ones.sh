#!/usr/bin/env bash
# All 25 servers serve. A shop's TCP packets to 13 of them are lost, and its datagrams reach all. Two payments of 40 coins, which need TCP, are pending.
# Expected: payments of 1 coin, which go by UDP, are still saved within the default timeout. CONTROL=1 leaves out the large payments. Needs root and nft.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer shop; mint_coins payer 85; send_payment payer 40 large-1.txt; send_payment payer 40 large-2.txt
for index in {0..4}; do send_payment payer 1 "small-$index.txt"; done
start_daemon shop
receive_payment() { call_api "/v1/receive${2:-}" -H "Idempotency-Key: $1" -H 'Content-Type: text/plain' --data-binary "@$1" -o reply.json -w '%{http_code} %{time_total}'; }
[[ $(receive_payment small-0.txt) = 200* ]] || abort_case "the first payment was not saved"
ports=$(sed -n "s/^address = '.*:\(.*\)'/\1/p" fleet/fleet.toml | tail -n 13 | paste -sd,)
nft "add table ip outage; add chain ip outage input { type filter hook input priority 0; }; add rule ip outage input tcp dport { $ports } drop" || abort_case "nft failed"
if ! is_control; then
	for index in 1 2; do receive_payment "large-$index.txt" '?timeout_ms=1000' >/dev/null; done
	[ "$(call_api /v1/balance | jq .incoming)" = 80 ] || abort_case "the large payments are not pending"
fi
sleep 15; failure_count=0
for index in {1..4}; do
	result=$(receive_payment "small-$index.txt"); echo "payment $index: $result $(jq -c '{code, error, detail, message} | del(..|nulls)' reply.json)"
	[[ $result = 200* ]] || failure_count=$((failure_count + 1))
done
[ $failure_count = 0 ] || fail "$failure_count of 4 payments of 1 coin timed out, although the shop's datagrams reach all 25 servers"
echo "PASS: all payments of 1 coin were saved"
