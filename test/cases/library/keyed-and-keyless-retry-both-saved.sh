#!/usr/bin/env bash
# Wallet.Receive: coins with the outcome saved are new money, so two calls with different keys must not both
# report them. CONTROL=1 omits the first, keyless Receive.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"
echo "{\"Replace\":{\"$project_directory/cmd/case-client/main.go\":\"$support_directory/keyed_and_keyless_retry_both_saved.go\"}}" >overlay.json
go build -C "$project_directory" -overlay "$directory/overlay.json" -o "$directory/client" ./cmd/case-client || { echo "ERROR: the client does not build"; exit 2; }
create_wallets payer payee; mint_coins payer 3; send_payment payer 3 payment
run_setup fleet down --dir fleet --server "$(seq -s, 0 12)"
./client "$lodestone"
