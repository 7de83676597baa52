#!/usr/bin/env bash
# btcpayserver/btcpayserver-docker#934: a secret that `echo` wrote reaches LODESTONE_PASSPHRASE whole, as a Kubernetes secretKeyRef delivers it.
# Expected: the command refuses it, or the same secret as --passphrase-file opens the backup.
# CONTROL=1 leaves the line end out of the variable.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
create_wallets payer; mint_coins payer 5
echo 'correct horse' >secret.txt
if [ "${CONTROL:-}" = 1 ]; then secret=$(cat secret.txt); else IFS= read -r -d '' secret <secret.txt; fi
LODESTONE_PASSPHRASE=$secret "$lodestone" wallet backup payer.backup --dir payer >backup.log 2>&1 || { echo "PASS: the command refused: $(cat backup.log)"; exit 0; }
"$lodestone" wallet restore payer.backup --dir restored --passphrase-file secret.txt >restore.log 2>&1 ||
	fail "the backup was written without a warning, and the same secret as --passphrase-file gives exit code $?: $(cat restore.log)"
echo "PASS: the same secret as a file opens the backup"
