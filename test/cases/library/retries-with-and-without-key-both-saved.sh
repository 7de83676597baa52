#!/usr/bin/env bash
# Wallet.Receive: coins with the outcome saved are new money, so two calls with different keys must not both
# report them. CONTROL=1 omits the first Receive, which has no key.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client retries_with_and_without_key.go
create_wallets payer payee; mint_coins payer 3; send_payment payer 3 payment
run_setup fleet down --dir fleet --server "$(seq -s, 0 12)"
./client "$lodestone"
