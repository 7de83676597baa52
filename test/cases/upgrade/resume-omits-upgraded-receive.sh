#!/usr/bin/env bash
# A receive of release v0.2.0 exits 3 and names `wallet resume`. The wallet is upgraded, and `wallet serve` finishes the transfer.
# Expected: resume reports the coins. CONTROL=1 starts the receive with the current release.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release v0.2.0) || { echo "ERROR: cannot build v0.2.0"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
create_wallets payer payee; mint_coins payer 3; send_payment payer 3 payment
run_setup fleet down --dir fleet
[ "${CONTROL:-0}" = 1 ] && lodestone=$current_binary
"$lodestone" wallet receive payment --dir payee --timeout 1s
[ $? = 3 ] || { echo "ERROR: the first receive did not exit 3"; exit 2; }
lodestone=$current_binary
run_setup fleet up --dir fleet
start_daemon payee
is_saved() { [ "$(call_api /v1/balance | jq .owned)" = 3 ]; }
wait_until 60 is_saved || { echo "ERROR: the daemon did not finish the transfer"; exit 2; }
stop_daemon
saved_count=$("$lodestone" wallet resume --dir payee --json | jq .saved)
[ "$saved_count" = 3 ] || fail "resume reports $saved_count of 3 coins as saved"
echo "PASS: resume reports the payment"
