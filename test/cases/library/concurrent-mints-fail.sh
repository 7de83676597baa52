#!/usr/bin/env bash
# Concurrent calls of Wallet.Mint with one mint key, in one process, must all create their coins. CONTROL=1 makes the calls sequentially.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client concurrent_host_mints.go
run_setup wallet init --hosted --dir host --fleet fleet/fleet.toml
./client
