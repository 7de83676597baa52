#!/usr/bin/env bash
# Root follows "Upgrade all servers together" on a server of release v0.1.0 that runs as a service user. It needs root.
# Expected: the procedure succeeds. CONTROL=1 upgrades from release v0.2.0 instead.
support_directory=$(realpath "$(dirname "$0")/../support")
[ "$(id -u)" = 0 ] || { echo "ERROR: this case needs root"; exit 2; }
. "$support_directory/earlier_release.bash"
new_binary=$(realpath "${LODESTONE:?}") procedure=$(get_runbook_block "Upgrade all servers together") service_user=61234
release=v0.1.0; [ "${CONTROL:-}" = 1 ] && release=v0.2.0
LODESTONE=$(build_release $release) || { echo "ERROR: cannot build $release"; exit 2; }
. "$support_directory/common.bash"
run_setup fleet down --dir fleet --server 0
chmod 755 . fleet; chown -R $service_user:$service_user fleet/server-00
cp "$lodestone" old-lodestone; cp "$new_binary" lodestone; chmod 755 old-lodestone lodestone
run_as_service_user() { setpriv --reuid $service_user --regid $service_user --clear-groups "$@"; }
setpriv --reuid $service_user --regid $service_user --clear-groups "$PWD/old-lodestone" server run --dir "$PWD/fleet/server-00" 2>server.log & server_pid=$!
sleep 3; grep -q msg=serving server.log || { cat server.log; echo "ERROR: server 0 does not serve"; exit 2; }
(
	lodestone() { "$PWD/old-lodestone" "$@"; }
	sudo() { shift 2; run_as_service_user "${@/#lodestone/$PWD/old-lodestone}"; }
	install() { [ "$1" != -d ] || command install -d -o $service_user -m 700 "${@: -1}"; }
	mv() { :; } # It would rename the binary that install leaves out.
	sync() { :; } # It would open the files that install leaves out.
	systemctl() { [ "$1" != stop ] || { kill $server_pid; sleep 1; }; }
	procedure=${procedure//\/var\/lib\/lodestone/$PWD/fleet/server-00}
	set -e; eval "${procedure//\/var\/backups\/lodestone/$PWD/backups}"
)
[ $? = 0 ] || fail "the upgrade procedure stops with an error on a server of $release"
echo "PASS: the procedure succeeded on a server of $release"
