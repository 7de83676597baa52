#!/usr/bin/env bash
# A user's wallet directory has a symbolic link to that user's mint key, which is in a directory of root. Root runs the first mint.
# Expected: the user can still mint. CONTROL=1 runs the first mint as the user too.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; chmod 755 .; cp "$lodestone" lodestone
run_as_user() { setpriv --reuid 65534 --regid 65534 --clear-groups ./lodestone "$@"; }
create_wallets issuer; mkdir -m 755 keys; cp fleet/mint-key.toml keys/; ln -s "$directory/keys/mint-key.toml" issuer/mint-key.toml
chown -hR 65534:65534 issuer keys/mint-key.toml
run_first=./lodestone; [ "${CONTROL:-0}" != 1 ] || run_first=run_as_user
$run_first mint 1 --dir issuer --key issuer/mint-key.toml --yes || { echo "ERROR: the first mint failed"; exit 2; }
run_as_user mint 2 --dir issuer --key issuer/mint-key.toml --yes || fail "the key's owner cannot mint after one mint by root"
echo "PASS: the key's owner can mint"
