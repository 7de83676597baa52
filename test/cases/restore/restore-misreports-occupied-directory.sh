#!/bin/bash
# Restores into the directory of another, encrypted wallet and into that of a host. Both errors must say that the directory is occupied.
# CONTROL=1 puts an unencrypted wallet into both directories.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
echo first >first.txt; echo second >second.txt
run_setup wallet init --dir payer --fleet fleet/fleet.toml --passphrase-file first.txt
run_setup wallet backup payer.backup --dir payer --passphrase-file first.txt
if is_control; then create_wallets other host; else
	run_setup wallet init --dir other --fleet fleet/fleet.toml --passphrase-file second.txt
	run_setup wallet init --dir host --fleet fleet/fleet.toml --hosted
fi
for name in other host; do "$lodestone" wallet restore payer.backup --dir $name --passphrase-file first.txt --json; done 2>errors.txt
cat errors.txt
[ "$(grep -c 'already exists' errors.txt)" = 2 ] || fail "with the correct passphrase of the backup, the errors are: $(jq -r '"\(.error) (exit code \(.exit_code))"' errors.txt | paste -sd ';')"
echo "PASS: both errors name the existing wallet"
