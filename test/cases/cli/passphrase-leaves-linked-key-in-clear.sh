#!/usr/bin/env bash
# spesmilo/electrum#3121: wallet.key is a symbolic link to a file on another volume, and the user sets a passphrase.
# Expected: the command fails, or no file that it leaves gives the coins without the passphrase.
# CONTROL=1 keeps wallet.key a regular file.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer; mint_coins payer 5; key_path=payer/wallet.key
if [ "${CONTROL:-}" != 1 ]; then mkdir volume; key_path=volume/wallet.key; mv payer/wallet.key $key_path; ln -s ../$key_path payer/wallet.key; fi
run_setup wallet rotate --dir payer
echo 'correct horse' >passphrase.txt
"$lodestone" wallet passphrase --dir payer --new-passphrase-file passphrase.txt >passphrase.log 2>&1 || { echo "PASS: the command refused: $(cat passphrase.log)"; exit 0; }
"$lodestone" wallet restore $key_path --fleet fleet/fleet.toml --dir copy >restore.log 2>&1 </dev/null &&
	fail "'$(cat passphrase.log)', but payer/wallet.key is now a $(stat -c %F payer/wallet.key) and $key_path opens without a passphrase: $(head -1 restore.log)"
echo "PASS: $key_path needs the passphrase"
