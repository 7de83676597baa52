#!/usr/bin/env bash
# mobile.GetErrorCode returns the HTTP API's code of an error. CONTROL=1 stays below the limit of unfinished payments.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client mobile_busy_is_internal.go
create_wallets payer phone; mint_coins payer 4100; mint_coins phone 1
run_setup fleet down --dir fleet
./client
