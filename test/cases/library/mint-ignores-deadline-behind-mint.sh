#!/usr/bin/env bash
# Package wallet: "A method that asks the servers ends at its context's deadline". CONTROL=1 omits the large mint.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"
echo "{\"Replace\":{\"$project_directory/cmd/case-client/main.go\":\"$support_directory/mint_ignores_deadline_behind_mint.go\"}}" >overlay.json
go build -C "$project_directory" -overlay "$directory/overlay.json" -o "$directory/client" ./cmd/case-client || { echo "ERROR: the client does not build"; exit 2; }
create_wallets treasury
./client
