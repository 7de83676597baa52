#!/usr/bin/env bash
# A wallet of release v0.2.0 starts a receive without a key while the servers are upgraded, so the command exits 3.
# The wallet is upgraded, and `wallet serve` finishes the transfer. The user then repeats the command line.
# Expected: the repeat reports the coins as saved, because no call has. CONTROL=1 starts the receive with the current release.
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
"$lodestone" wallet resume --dir payee --json | tee resume.json
"$lodestone" wallet receive payment --dir payee --json | tee receive.json; exit_code=${PIPESTATUS[0]}
saved_count=$(jq -s 'map(.saved) | add' resume.json receive.json)
[ "$saved_count" = 3 ] || fail "resume and the repeated receive report $saved_count of 3 coins as saved, and the receive exits $exit_code, although no call has reported the payment"
echo "PASS: the payment is reported once"
