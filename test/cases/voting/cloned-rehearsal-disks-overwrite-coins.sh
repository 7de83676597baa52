#!/usr/bin/env bash
# A rehearsal runs on clones of the 25 machines, memory included, and makes a payment there. Two production servers are then restored from
# the rehearsal's snapshots, and the fleet later loses power. The production coins must be repairable, and must keep their owner.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 LODESTONE=$(realpath "$LODESTONE") exec unshare -rn bash "$(realpath "$0")"
ip link set lo up || exit 2
if [ "${1:-}" = rehearsal ]; then
	set -e; trap 'kill $(jobs -p); wait' EXIT
	for index in $(seq -w 0 24); do
		"$LODESTONE" server run --dir "rehearsal/server-$index" --fleet rehearsal/fleet.toml --runtime-dir "$PWD/rehearsal-runtime/$index" 2>>"rehearsal/server-$index/server.log" &
	done
	for _ in $(seq 60); do "$LODESTONE" fleet status --dir rehearsal >/dev/null 2>&1 && break; sleep 0.5; done
	"$LODESTONE" wallet init --dir rehearsal-payee --fleet rehearsal/fleet.toml
	"$LODESTONE" wallet send 3 --dir rehearsal-owner --out rehearsal-payment --yes
	"$LODESTONE" wallet receive rehearsal-payment --dir rehearsal-payee; sleep 2
	exit
fi
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets owner payee; mint_coins owner 3; sleep 1
run_setup fleet down --dir fleet
cp -a fleet rehearsal; cp -a owner rehearsal-owner; confirm_move rehearsal-owner; mkdir -m 700 rehearsal-runtime
# The control's rehearsal starts from the disks alone, without the content of the runtime directories.
is_control || for index in $(seq -w 0 24); do
	cp -a "$(sed -n 's/.* runtime_directory=\([^ ]*\).*/\1/p' "fleet/server-$index/server.log" | tail -n 1)" "rehearsal-runtime/$index" || exit 2
done
run_setup fleet up --dir fleet
unshare -n bash "$0" rehearsal >rehearsal.log 2>&1 || { cat rehearsal.log; abort_case "the rehearsal failed"; }
for index in 07 08; do
	stop_servers $((10#$index))
	"$lodestone" server restore --dir "fleet/server-$index" "rehearsal/server-$index/data" --yes || { rm -r "fleet/server-$index/data"; cp -a "rehearsal/server-$index/data" "fleet/server-$index/"; }
	start_servers $((10#$index))
done
echo "foreign disk alerts: $(cat fleet/server-0[78]/server.log | grep -c 'foreign disk')"
"$lodestone" wallet repair --dir owner; repair_code=$?
run_setup fleet down --dir fleet
for index in $(seq 0 24); do run_server "$index" --runtime-dir "$PWD/rebooted-runtime-$index"; done
wait_for_servers $(seq 0 24); sleep 15
"$lodestone" wallet check --dir owner
"$lodestone" wallet send 3 --dir owner --out payment --yes && "$lodestone" wallet receive payment --dir payee ||
	fail "the owner lost its 3 saved coins to the rehearsal's payment; before the power loss, repair exited $repair_code"
[ $repair_code = 0 ] || fail "repair exits $repair_code for coins that pass on 23 servers"
echo "PASS: the coins were repaired and spent"
