#!/usr/bin/env bash
# Package wallet: "A method that asks the servers ends at its context's deadline". CONTROL=1 omits the large mint.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client mint_ignores_deadline_behind_mint.go
create_wallets treasury
./client
