#!/usr/bin/env bash
# A Wallet is safe for concurrent use, and `spent` means that a coin has a new owner. One server is down, so the
# first batch of a check waits for it. CONTROL=1 omits the rotations.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client check_calls_rotated_coin_spent.go
create_wallets owner; mint_coins owner 300
run_setup fleet down --dir fleet --server 7
./client
