#!/usr/bin/env bash
# A Wallet is safe for concurrent use, and `spent` means that a coin has a new owner. One server is down, so the
# first batch of a check waits for it. CONTROL=1 omits the rotations.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"
echo "{\"Replace\":{\"$project_directory/cmd/case-client/main.go\":\"$support_directory/check_calls_rotated_coin_spent.go\"}}" >overlay.json
go build -C "$project_directory" -overlay "$directory/overlay.json" -o "$directory/client" ./cmd/case-client || { echo "ERROR: the client does not build"; exit 2; }
create_wallets owner; mint_coins owner 300
run_setup fleet down --dir fleet --server 7
./client
