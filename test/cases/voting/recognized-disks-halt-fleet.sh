#!/usr/bin/env bash
# A rehearsal restores a copy of the fleet from its disks. During a total power loss, two production servers get the rehearsal's disks.
# The other 23 have intact disks, so the fleet must serve without an operator. The control has one such disk.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 LODESTONE=$(realpath "$LODESTONE") exec unshare -rn bash "$(realpath "$0")"
ip link set lo up || exit 2
if [ "${1:-}" = rehearsal ]; then
	for index in $(seq -w 0 24); do
		"$LODESTONE" server run --dir "rehearsal/server-$index" --fleet rehearsal/fleet.toml --runtime-dir "$PWD/rehearsal-runtime-$index" 2>/dev/null &
	done
	for _ in $(seq 60); do "$LODESTONE" fleet status --dir rehearsal >/dev/null 2>&1 && break; sleep 0.5; done
	"$LODESTONE" fleet status --dir rehearsal; exit_code=$?
	sleep 2; kill $(jobs -p); wait; exit $exit_code
fi
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets owner payee; mint_coins owner 3; send_payment owner 3 payment; sleep 1
run_setup fleet down --dir fleet; cp -a fleet rehearsal
unshare -n bash "$0" rehearsal >rehearsal.log 2>&1 || { cat rehearsal.log; abort_case "the rehearsal failed"; }
replaced_servers="07 08"; is_control && replaced_servers=07
for index in $replaced_servers; do rm -r "fleet/server-$index/data"; cp -a "rehearsal/server-$index/data" "fleet/server-$index/"; done
for index in $(seq 0 24); do run_server "$index" --runtime-dir "$PWD/rebooted-runtime-$index"; done
"$lodestone" wallet receive payment --dir payee --timeout 45s ||
	fail "receive exits $? after 45 s; $(grep -l 'waiting for operators' fleet/server-*/server.log | wc -l) servers wait for operators"
echo "PASS: the fleet serves"
