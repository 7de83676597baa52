#!/usr/bin/env bash
# In a directory of user 65534, fleet.toml is that user's link to the mint key, which only root may read. Root runs init and restore there.
# Expected: the user cannot read the mint key afterwards. CONTROL=1 links to the public fleet file. The script needs root.
support_directory=$(realpath "$(dirname "$0")/../support")
[ "$(id -u)" = 0 ] || { echo "ERROR: the user ID is $(id -u), expected 0"; exit 2; }
. "$support_directory/common.bash"
create_wallets original; run_setup wallet backup backup --dir original; chmod 755 .
run_as_owner() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
link_target=$PWD/fleet/mint-key.toml; [ "${CONTROL:-0}" = 1 ] && link_target=$PWD/fleet/fleet.toml
run_as_owner cat fleet/mint-key.toml >/dev/null 2>&1 && { echo "ERROR: the user can already read the mint key"; exit 2; }
exposed_paths=
for command in init "restore backup"; do
	wallet_directory=${command%% *}; install -d -m 700 -o 65534 -g 65534 "$wallet_directory"
	run_as_owner ln -s "$link_target" "$wallet_directory/fleet.toml"
	"$lodestone" wallet $command --fleet fleet/fleet.toml --dir "$wallet_directory" >/dev/null 2>&1
	for path in "$wallet_directory"/*; do run_as_owner cat "$path" 2>/dev/null | cmp -s - fleet/mint-key.toml && exposed_paths+=" $path"; done
done
[ -z "$exposed_paths" ] || fail "user 65534 reads root's mint key in$exposed_paths"
echo "PASS: the user cannot read the mint key"
