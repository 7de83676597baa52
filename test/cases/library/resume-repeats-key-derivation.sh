#!/usr/bin/env bash
# A passphrase must not make each mobile.Wallet.Resume slow. CONTROL=1 gives neither wallet a passphrase.
support_directory=$(realpath "$(dirname "$0")/../support")
project_directory=$PWD
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
build_client resume_repeats_key_derivation.go
create_wallets bank; mint_coins bank 2
./client
