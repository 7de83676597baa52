#!/usr/bin/env bash
# A payer presents a payment of a coin's next generation, which is invalid, and then rotates the coin to that generation. The network
# delivers the payee's ballots once more, and the payer presents the payment under another key. The host, which has forgotten nothing,
# must have no gap. CONTROL=1 duplicates no ballot.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
. "$support_directory/hosted.bash"
receive_payment() { call_api /wallets/alice/v1/receive -H "Idempotency-Key: $1" -H 'Content-Type: text/plain' --data-binary @early.txt; }
has_gap() { [ "$(call_api /v1/host/gap | jq .is_open)" = true ]; }
create_wallets payer; mint_coins payer 1
# The seed derives every generation's tokens. A discarded copy of the fleet lets an unmodified wallet write that payment.
run_setup fleet down --dir fleet; cp -a fleet fleet-copy; cp -a payer payer-copy; run_setup fleet up --dir fleet
run_setup wallet rotate --dir payer; send_payment payer 1 early.txt
run_setup fleet down --dir fleet; rm -r fleet payer; mv fleet-copy fleet; mv payer-copy payer; confirm_move payer
run_setup fleet up --dir fleet

run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
python3 "$support_directory/duplicate_datagrams.py" host/fleet.toml >relay.log & relay_pid=$!
wait_until 20 test -s relay.log || abort_case "the relay has not started after 20 s"
start_daemon host; create_hosted_wallet alice
[ "$(receive_payment first | jq .result.invalid)" = 1 ] || abort_case "the early payment is not invalid"
run_setup wallet rotate --dir payer
if ! is_control; then
	kill -USR1 $relay_pid
	wait_until 10 has_generation 0 0 3 || { echo "PASS: the ballots of the invalid payment have no effect"; exit; }
fi
answer=$(receive_payment second)
! wait_until 2 has_gap || fail "the payer has begun a gap in the host, and its payment answers $(jq -r .code <<<"$answer")"
echo "PASS: the host has no gap"
