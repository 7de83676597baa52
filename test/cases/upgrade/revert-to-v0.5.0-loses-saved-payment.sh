#!/usr/bin/env bash
# The operators upgrade all servers from v0.5.0 and revert, both as docs/runbook.md says, before any wallet is upgraded.
# In between, a wallet of v0.5.0 receives a payment. Expected: it is refused, or it keeps the coins. CONTROL=1 receives after the revert.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/earlier_release.bash"
current_binary=$(realpath "${LODESTONE:?}")
LODESTONE=$(build_release v0.5.0) || { echo "ERROR: cannot build v0.5.0"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
earlier_binary=$lodestone
# restore_server SERVER_INDEX ARGUMENT... is the runbook's `server restore` of the new release.
restore_server() {
	lodestone=$current_binary run_setup server restore --dir "$(get_server_directory "$1")" --fleet fleet/fleet.toml \
		--yes --ignore-rollback-bound "${@:2}"
}
receive_payment() { "$earlier_binary" wallet receive payment --dir payee --timeout 10s; }
create_wallets payer payee; mint_coins payer 3; send_payment payer 3 payment

run_setup fleet down --dir fleet
for index in $(seq 0 24); do restore_server "$index" --data-dir "$directory/copy-$index" "$(get_server_directory "$index")/data"; done
lodestone=$current_binary run_setup fleet up --dir fleet
is_saved=false
is_control || ! receive_payment || is_saved=true

run_setup fleet down --dir fleet
for index in $(seq 0 24); do restore_server "$index" "copy-$index"; rm -f "$(get_server_directory "$index")/data/log-end"; done
run_setup fleet up --dir fleet
$is_saved || receive_payment || abort_case "the receive fails after the revert"

cancelled_count=$("$lodestone" wallet cancel --all --dir payer --yes --json 2>/dev/null | jq -s '.[0].saved // 0')
[ "$cancelled_count" = 0 ] || fail "the payee's receive exited 0, but after the revert the payer took back $cancelled_count of 3 coins"
run_setup wallet check --dir payee
echo "PASS: the payee keeps its coins"
