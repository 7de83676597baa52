#!/usr/bin/env bash
# docs/http-api.md: "The payer's daemon looks for a claim at growing intervals of up to 10 minutes". 20 hosted wallets each make a payment,
# which is claimed after 645 s. Each must show the claim 620 s later. It takes 22 minutes. CONTROL=1 claims after 10 s.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
wallet_count=20 claim_delay_seconds=645; [ "${CONTROL:-0}" = 1 ] && claim_delay_seconds=10
create_wallets payer payee; mint_coins payer 40; create_host host
start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
for index in $(seq $wallet_count); do create_hosted_wallet "user-$index" >/dev/null || exit 2; fund_hosted_wallet "user-$index" 2; done
for index in $(seq $wallet_count); do call_api "/wallets/user-$index/v1/send" -H 'Idempotency-Key: payout' -d '{"count":1}' | jq -er .payment >"payout-$index" || exit 2; done
sleep $claim_delay_seconds
for index in $(seq $wallet_count); do run_setup wallet receive "payout-$index" --dir payee; done
deadline=$((SECONDS + 620))
while sent_count=$(call_api /v1/host/balance | jq -er .sent); [ "$sent_count" != 0 ] && [ $SECONDS -lt $deadline ]; do sleep 5; done
[ "$sent_count" = 0 ] || fail "$sent_count of $wallet_count claims are unnoticed after 620 s"
echo "PASS: every claim was noticed within 620 s"
