#!/usr/bin/env bash
# All 25 operators follow "Upgrade all servers together" from release v0.2.0. One payment is saved just before the servers stop.
# Nothing happens under the new release, and the operators go back with the procedure's snapshots and the old binary.
# Expected: the payee still owns the coins. CONTROL=1 makes the payment before the procedure begins.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
new_binary=$(realpath "${LODESTONE:?}") procedure=$(get_runbook_block "Upgrade all servers together")
LODESTONE=$(build_release v0.2.0) || { echo "ERROR: cannot build v0.2.0"; exit 2; }
. "$support_directory/common.bash"
create_wallets payer payee rival; mint_coins payer 5; send_payment payer 5 payment
receive_payment() { run_setup wallet receive payment --dir payee; cat setup.log; }
[ "${CONTROL:-}" = 1 ] && receive_payment
cp "$new_binary" lodestone
# run_procedure INDEX runs the runbook's commands for one server. Each stop waits for the file may-stop, and no server starts.
run_procedure() (
	index=$1
	lodestone() { "$lodestone" "$@"; }
	install() { [ "$1" != -d ] || mkdir -p "${@: -1}"; }
	systemctl() {
		[ "$1" = stop ] || return 0
		touch "ready-$index"; until [ -e may-stop ]; do sleep 0.1; done
		"$lodestone" fleet down --dir fleet --server $((10#$index))
	}
	procedure=${procedure//\/var\/lib\/lodestone/$PWD/fleet/server-$index}
	set -e; eval "${procedure//\/var\/backups\/lodestone/$PWD/backups-$index}"
)
for index in $(seq -w 0 24); do run_procedure "$index" >>procedure.log 2>&1 & done
for _ in $(seq 300); do [ "$(ls ready-* 2>/dev/null | wc -l)" = 25 ] && break; sleep 0.1; done
[ "$(ls ready-* | wc -l)" = 25 ] || { touch may-stop; cat procedure.log; echo "ERROR: not all procedures reached the stop"; exit 2; }
[ "${CONTROL:-}" = 1 ] || receive_payment
touch may-stop; wait
for index in $(seq -w 0 24); do
	run_setup server restore --dir "fleet/server-$index" --yes --ignore-rollback-bound "backups-$index"/before-*
done
run_setup fleet up --dir fleet
"$lodestone" wallet check --dir payee | tail -n 2
"$lodestone" wallet receive payment --dir rival && fail "after the way back, a second wallet saved the payment that the payee had saved before the servers stopped"
"$lodestone" wallet rotate --dir payee || fail "the payee cannot use its saved coins"
echo "PASS: the payee kept its coins"
