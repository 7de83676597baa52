#!/usr/bin/env bash
# The runbook's "Generate an identity" is killed while it syncs identity.toml, and then run again.
# Expected: server.toml exists afterwards. CONTROL=1 leaves out the kill.
support_directory=$(realpath "$(dirname "$0")/../support")
set -u
. "$support_directory/earlier_release.bash"
binary=$(realpath "${LODESTONE:?}") procedure=$(get_runbook_block "Generate an identity")
directory=$(mktemp -d) && cd "$directory" || exit 2
trap 'cd /; rm -rf "$directory"' EXIT
"$binary" fleet operator-key . >/dev/null || { echo "ERROR: no operator key"; exit 2; }
mkdir server; host=server7.example.net procedure=${procedure//\/var\/lib\/lodestone/$PWD/server}
if [ "${CONTROL:-}" != 1 ]; then
	lodestone() { strace -f -qq -o trace -P "$PWD/server/identity.toml" -e trace=fsync -e inject=fsync:signal=KILL "$binary" "$@"; }
	eval "$procedure" 2>/dev/null
	[ -e trace ] || { echo "ERROR: strace did not run"; exit 2; }
fi
lodestone() { "$binary" "$@"; }
eval "$procedure"; status=$?
[ -s server/server.toml ] || { echo "FAIL: the repeated procedure exits $status, but the directory holds only: $(ls server)"; exit 1; }
echo "PASS: server.toml exists"
