#!/usr/bin/env bash
# wallet.ReceiveRequest: a retry without a key gets already_received only if the transfer finished before the wallet was
# opened, or if Resume or the history has reported it. CONTROL=1 omits the call of Resume.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client resume_forgets_unreported_receive.go
create_wallets payer payee; mint_coins payer 3; send_payment payer 3 payment
run_setup fleet down --dir fleet --server "$(seq -s, 0 12)"
./client "$lodestone"
