#!/usr/bin/env bash
# A rehearsal on clones of the 25 machines, under release v0.3.0, pays 3 coins. After the upgrade, 7 production servers are restored in turn
# from the rehearsal's disks. The other 18 serve throughout and contradict those records, so none of them may adopt one, and the owner must
# still be able to spend. Run it from the project's root. CONTROL=1 restores 6 servers.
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
. "$support_directory/earlier_release.bash"
current_binary=$LODESTONE
LODESTONE=$(build_release v0.3.0) || { echo "ERROR: v0.3.0 does not build"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
create_wallets owner payee; mint_coins owner 3; sleep 1
run_setup fleet down --dir fleet
cp -a fleet rehearsal; cp -a owner rehearsal-owner; mkdir -m 700 rehearsal-runtime
for index in $(seq -w 0 24); do
	cp -a "$(sed -n 's/.* runtime_directory=\([^ ]*\).*/\1/p' "fleet/server-$index/server.log" | tail -n 1)" "rehearsal-runtime/$index" || exit 2
done
unshare -n bash "$0" rehearsal >rehearsal.log 2>&1 || { cat rehearsal.log; abort_case "the rehearsal failed"; }
lodestone=$current_binary
run_setup fleet up --dir fleet
restored_count=7; is_control && restored_count=6
for index in $(seq 0 $((restored_count - 1))); do
	stop_servers "$index"
	run_setup server restore --dir "fleet/server-0$index" "rehearsal/server-0$index/data" --yes
	start_servers "$index"; wait_for_servers "$index"
done
# count_adopters prints how many of the servers that were never restored hold the rehearsal's record of coin 0.
count_adopters() { local index count=0; for index in $(seq $restored_count 24); do has_generation "$index" 0 2 && count=$((count + 1)); done; echo $count; }
has_majority() { [ "$(count_adopters)" -ge 13 ]; }
started_at=$SECONDS; wait_until 30 has_majority
adopter_count=$(count_adopters)
echo "after $((SECONDS - started_at)) s, $adopter_count of $((25 - restored_count)) intact servers hold the rehearsal's record"
echo "servers that logged a conflict: $(grep -l 'conflicting record' fleet/server-*/server.log | wc -l)"
"$lodestone" wallet check --dir owner
"$lodestone" wallet send 3 --dir owner --out payment --yes && "$lodestone" wallet receive payment --dir payee ||
	fail "the owner lost its 3 saved coins: $adopter_count intact servers adopted a record that $((25 - restored_count)) contradicted"
[ "$adopter_count" = 0 ] || fail "$adopter_count intact servers adopted a record that $((25 - restored_count)) contradicted"
echo "PASS: no intact server adopted the rehearsal's record, and the coins were spent"
