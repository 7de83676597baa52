#!/usr/bin/env bash
# wallet.ReceiveRequest: a keyless retry gets already_received only if the transfer finished before the wallet was
# opened, or if Resume or the history has reported it. CONTROL=1 omits the call of Resume.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"
echo "{\"Replace\":{\"$project_directory/cmd/case-client/main.go\":\"$support_directory/resume_forgets_unreported_receive.go\"}}" >overlay.json
go build -C "$project_directory" -overlay "$directory/overlay.json" -o "$directory/client" ./cmd/case-client || { echo "ERROR: the client does not build"; exit 2; }
create_wallets payer payee; mint_coins payer 3; send_payment payer 3 payment
run_setup fleet down --dir fleet --server "$(seq -s, 0 12)"
./client "$lodestone"
