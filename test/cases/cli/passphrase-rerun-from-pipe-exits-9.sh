#!/usr/bin/env bash
# The same command line reports a killed `passphrase` whose passphrases come from pipes. CONTROL=1 uses regular files.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
echo old >old.txt; echo new >new.txt
run_setup wallet init --dir payer --fleet fleet/fleet.toml --passphrase-file old.txt
change_passphrase() {
	if is_control; then "$@" "$lodestone" wallet passphrase --dir payer --passphrase-file old.txt --new-passphrase-file new.txt
	else "$@" "$lodestone" wallet passphrase --dir payer --passphrase-file <(cat old.txt) --new-passphrase-file <(cat new.txt); fi
}
change_passphrase run_with_closed_stdout; [ $? = 141 ] || abort_case "the first run did not die of SIGPIPE"
change_passphrase >rerun.log 2>&1; exit_code=$?
run_setup wallet balance --dir payer --passphrase-file new.txt
[ $exit_code = 0 ] || fail "the new passphrase is in effect, but the rerun exits $exit_code: $(cat rerun.log)"
echo "PASS: the rerun exits 0"
