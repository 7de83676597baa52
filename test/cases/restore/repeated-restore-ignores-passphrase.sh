#!/bin/bash
# A restore without a passphrase exits 3 in an outage, and is repeated with --passphrase-file. If that exits 0, the wallet must be encrypted.
# CONTROL=1 leaves the first restore out.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
create_wallets payer
mint_coins payer 5
run_setup wallet backup payer.backup --dir payer
echo 'correct horse battery staple' >passphrase.txt
if ! is_control; then
	signal_servers STOP $(seq 0 12)
	"$lodestone" wallet restore payer.backup --dir restored --timeout 1s; exit_code=$?
	signal_servers CONT $(seq 0 12)
	[ $exit_code = 3 ] || abort_case "the first restore exits $exit_code, expected 3"
fi
"$lodestone" wallet restore payer.backup --dir restored --passphrase-file passphrase.txt || { echo "PASS: restore refused the passphrase with exit code $?"; exit 0; }
rotate_restored_coins restored --passphrase-file passphrase.txt
"$lodestone" wallet send 5 --dir restored --out payment.txt --yes </dev/null && fail "restore --passphrase-file exited 0, but the wallet sends without a passphrase"
echo "PASS: the wallet requires the passphrase"
