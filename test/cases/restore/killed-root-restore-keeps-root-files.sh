#!/usr/bin/env bash
# docs/cli.md: every command is safe to kill, and "Files that root creates in a wallet directory go to that directory's
# owner". Root restores into a directory of user 65534, is killed during the search, and runs the command again.
# CONTROL=1 omits the killed run. The script needs root.
support_directory=$(realpath "$(dirname "$0")/../support")
[ "$(id -u)" = 0 ] || { echo "ERROR: the user ID is $(id -u), expected 0"; exit 2; }
. "$support_directory/common.bash"
owner_id=65534
create_wallets original; mint_coins original 10; run_setup wallet backup backup --dir original
chmod 755 .; cp "$lodestone" lodestone; install -d -m 700 -o $owner_id -g $owner_id restored
if [ "${CONTROL:-0}" != 1 ]; then
	# The search of a large fleet takes minutes. Paused servers make this one last until the kill.
	server_pids=$(pgrep -f "server run --dir $directory/fleet/"); kill -STOP $server_pids
	"$lodestone" wallet restore backup --dir restored >/dev/null 2>&1 & restore_pid=$!
	for _ in $(seq 200); do [ -e restored/wallet.key ] && break; sleep 0.05; done
	sleep 1; kill -9 $restore_pid; wait $restore_pid 2>/dev/null; exit_code=$?
	kill -CONT $server_pids
	[ $exit_code = 137 ] || { echo "ERROR: the first restore exits $exit_code before the kill"; exit 2; }
fi
run_setup wallet restore backup --dir restored --timeout 60s
root_files=$(find restored ! -uid $owner_id -printf '%f ')
setpriv --reuid $owner_id --regid $owner_id --clear-groups ./lodestone wallet balance --dir restored; exit_code=$?
[ $exit_code = 0 ] || fail "restore exits 0, but the directory's owner cannot open the wallet (exit code $exit_code); root owns: $root_files"
echo "PASS: the directory's owner opens the restored wallet"
