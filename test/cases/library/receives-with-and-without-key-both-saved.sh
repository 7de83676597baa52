#!/usr/bin/env bash
# wallet.Wallet.Receive: only coins with OutcomeSaved are new money, and a wallet credits a payment once.
# A Receive without a key times out. A Receive of the same payment with a key starts, and the first caller retries meanwhile.
# Exactly one of the two final results may have saved coins. CONTROL=1 retries only after the call with a key has returned.
support_directory=$(realpath "$(dirname "$0")/../support")
program=$(mktemp) && go build -o "$program" "$support_directory/receives_with_and_without_key.go" || { echo "ERROR: go build failed"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
mv "$program" receiver
create_wallets payer shop; mint_coins payer 3; send_payment payer 3 payment
for server in $(seq 0 12); do run_setup fleet down --dir fleet --server "$server"; done
./receiver shop payment "$([ "${CONTROL:-0}" = 1 ] && echo sequential || echo concurrent)" >results & receiver_pid=$!
wait_until 30 test -e waiting || { cat results; echo "ERROR: the receiver did not start its calls in 30 s"; exit 2; }
run_setup fleet up --dir fleet
wait "$receiver_pid" || { cat results; echo "ERROR: the receiver failed"; exit 2; }
cat results
[ "$(grep -c ' pending=0 ' results)" = 2 ] || { echo "ERROR: expected 2 final results"; exit 2; }
saved_count=$(sed 's/.* saved=\([0-9]*\) .*/\1/' results | awk '{ sum += $1 } END { print sum }')
[ "$saved_count" = 3 ] || fail "two Receive calls reported $saved_count saved coins for one payment of 3, expected 3"
echo "PASS: the payment of 3 coins was reported as saved once"
