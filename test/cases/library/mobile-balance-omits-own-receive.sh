#!/usr/bin/env bash
# mobile.Balance: Incoming counts the coins "in unfinished receives". The phone is offline, and receives its own
# payment. CONTROL=1 omits the receive.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client mobile_balance_omits_own_receive.go
create_wallets phone; mint_coins phone 10
run_setup fleet down --dir fleet
./client
