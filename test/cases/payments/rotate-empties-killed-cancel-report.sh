#!/usr/bin/env bash
# A cancel takes back 2 coins and is killed at its output. The wallet's coins are rotated, and none is sent again.
# The rerun must report the 2 coins as saved. CONTROL=1 leaves out the rotate.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets payer; mint_coins payer 5; send_payment payer 2 payment
run_with_closed_stdout "$lodestone" wallet cancel --all --dir payer --yes --json
[ "$(get_owned_count payer)" = 5 ] || abort_case "the killed cancel has not taken back the coins"
is_control || run_setup wallet rotate --dir payer
"$lodestone" wallet cancel --all --dir payer --yes --json >rerun.json; exit_code=$?
cat rerun.json
[ "$(jq .saved rerun.json)" = 2 ] || fail "the rerun exits $exit_code and reports $(jq .saved rerun.json) of the 2 coins that the killed cancel took back"
echo "PASS: the rerun reports both coins"
