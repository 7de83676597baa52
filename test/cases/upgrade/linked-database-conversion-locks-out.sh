#!/usr/bin/env bash
# A user's v0.2.0 wallet has wallet.db as a symbolic link to the user's file, in a directory that only root may write.
# Expected: the wallet opens after the upgrade. CONTROL=1 gives the user that directory. Run from the project's root.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release v0.2.0) || { echo "ERROR: v0.2.0 does not build"; exit 2; }
. "$support_directory/common.bash"; chmod 755 .
run_as_user() { cp --remove-destination "$lodestone" lodestone || exit 2; setpriv --reuid 65534 --regid 65534 --clear-groups ./lodestone "$@"; }
create_wallets payer; mint_coins payer 5
mkdir -m 755 volume; mv payer/wallet.db volume/; ln -s "$directory/volume/wallet.db" payer/; chown -hR 65534:65534 payer volume/wallet.db
[ "${CONTROL:-0}" != 1 ] || chown 65534 volume
run_as_user wallet send 1 --dir payer --out payer/payment --yes || { echo "ERROR: v0.2.0 does not write through the link"; exit 2; }
lodestone=$current_binary
run_as_user wallet balance --dir payer || fail "the intact wallet does not open after the upgrade"
echo "PASS: the wallet opens"
