#!/usr/bin/env bash
# `fleet assemble` reports a written fleet file, so it must sync the file's directory. The control traces `wallet init`, which does.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
command -v strace >/dev/null || abort_case "strace is missing"
mkdir output
if is_control; then
	arguments=(wallet init --dir output --fleet fleet/fleet.toml)
else
	run_setup fleet mint-key mint
	arguments=(fleet assemble --mint-public mint/mint-public.toml --output output/fleet.toml fleet/server-*/server.toml)
fi
strace -f -qq -y -o sync.trace -e trace=fsync,fdatasync,syncfs -e signal=none "$lodestone" "${arguments[@]}" || abort_case "${arguments[*]:0:2} failed"
cat sync.trace
grep -q '/output>)' sync.trace || fail "the command exits 0 without a sync of the directory of its new file"
echo "PASS: the directory is synced"
