#!/usr/bin/env bash
# mobile.Balance: Incoming counts the coins "in unfinished receives". The phone is offline, and receives its own
# payment. CONTROL=1 omits the receive.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"
echo "{\"Replace\":{\"$project_directory/cmd/case-client/main.go\":\"$support_directory/mobile_balance_omits_own_receive.go\"}}" >overlay.json
go build -C "$project_directory" -overlay "$directory/overlay.json" -o "$directory/client" ./cmd/case-client || { echo "ERROR: the client does not build"; exit 2; }
create_wallets phone; mint_coins phone 10
run_setup fleet down --dir fleet
./client
