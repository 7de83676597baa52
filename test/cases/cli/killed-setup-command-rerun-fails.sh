#!/usr/bin/env bash
# docs/cli.md, Killed commands: "Run the same command line again: it finishes and reports the killed one."
# SIGPIPE kills `init`, `backup` and `passphrase` at their first output. CONTROL=1 omits the killed runs.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"
run_with_closed_output() {
	python3 -c 'import os, subprocess, sys; reader, writer = os.pipe(); os.close(reader); sys.exit(subprocess.call(sys.argv[1:], stdout=writer) != -13)' "$@"
}
failures=
check_rerun() {
	[ "${CONTROL:-0}" = 1 ] || run_with_closed_output "$lodestone" wallet "$@" || { echo "ERROR: SIGPIPE did not kill $1"; exit 2; }
	"$lodestone" wallet "$@" || failures+=" $1 exits $?;"
}
echo old >old-passphrase; echo new >new-passphrase
check_rerun init --dir owner --fleet fleet/fleet.toml --passphrase-file old-passphrase
check_rerun backup owner.backup --dir owner --passphrase-file old-passphrase
check_rerun passphrase --dir owner --passphrase-file old-passphrase --new-passphrase-file new-passphrase
[ -z "$failures" ] || fail "the reruns report a failure for commands that took effect:$failures"
echo "PASS: each command exits 0"
