#!/usr/bin/env bash
# A receive without a key exits 3 in an outage, and `wallet serve` finishes it later. No command is killed.
# The user then follows CHANGELOG.md, "Going back to 23ae138": "First rerun killed commands and run `resume`."
# Expected: release 23ae138 reads the history and writes a backup. CONTROL=1 leaves out the daemon, so `resume` finishes the receive.
case_directory=$(realpath "$(dirname "$0")")
source "$case_directory/earlier_release.bash"
earlier_binary=$(build_release 23ae138) || { echo "ERROR: cannot build 23ae138"; exit 2; }
source "$case_directory/common.bash"; source "$case_directory/daemon.bash"
create_wallets payer payee; mint_coins payer 3; send_payment payer 3 payment
run_setup fleet down --dir fleet
"$lodestone" wallet receive payment --dir payee --timeout 1s
[ $? = 3 ] || { echo "ERROR: the first receive did not exit 3"; exit 2; }
run_setup fleet up --dir fleet
if [ "${CONTROL:-0}" != 1 ]; then
	start_daemon payee
	is_saved() { [ "$(call_api /v1/balance | jq .owned)" = 3 ]; }
	wait_until 60 is_saved || { echo "ERROR: the daemon did not finish the transfer"; exit 2; }
	stop_daemon
fi
run_setup wallet resume --dir payee; cat setup.log
"$lodestone" wallet history --dir payee
"$earlier_binary" wallet history --dir payee 2>error.log && "$earlier_binary" wallet backup backup.txt --dir payee 2>error.log ||
	fail "after resume, release 23ae138 refuses the intact wallet: $(cut -c 1-140 error.log)"
echo "PASS: release 23ae138 reads the wallet"
