#!/usr/bin/env bash
# mobile.GetErrorCode returns the HTTP API's code of an error. CONTROL=1 stays below the limit of unfinished payments.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"
echo "{\"Replace\":{\"$project_directory/cmd/case-client/main.go\":\"$support_directory/mobile_busy_is_internal.go\"}}" >overlay.json
go build -C "$project_directory" -overlay "$directory/overlay.json" -o "$directory/client" ./cmd/case-client || { echo "ERROR: the client does not build"; exit 2; }
create_wallets payer phone; mint_coins payer 4100; mint_coins phone 1
run_setup fleet down --dir fleet
./client
