#!/usr/bin/env bash
# A deadline is not an error of the wallet package: Receive must return a result whose Err names what is missing,
# also if the deadline has passed before the call. The control has a deadline that passes during the call.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client expired_deadline.go
create_wallets payer shop; mint_coins payer 3; send_payment payer 3 payment; run_setup fleet down --dir fleet
timeout=0s; is_control && timeout=1s
./client shop payment $timeout
case $? in
0) echo "PASS: Receive returns a result" ;;
1) fail "Receive returns an error for a deadline" ;;
*) abort_case "the client failed" ;;
esac
