#!/usr/bin/env bash
# docs/backup.md: restore drops spent coins. The servers cannot reach each other, and a payee saves a payment on their votes.
# Then 7 servers stop. The payer's restore must fail, or not count those coins as owned. CONTROL=1 leaves the peer links intact.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn bash "$0"
command -v nft >/dev/null || { echo "ERROR: nft is missing"; exit 2; }
ip link set lo up || exit 2
. "$support_directory/common.bash"
create_wallets payer shop; run_setup wallet backup payer.backup --dir payer
mint_coins payer 5; send_payment payer 3 payment; sleep 2
if [ "${CONTROL:-0}" != 1 ]; then
	peer_ports=$(sed -n "s/^peer_address = '.*:\(.*\)'/\1/p" fleet/fleet.toml | paste -sd,)
	nft "add table ip partition; add chain ip partition input { type filter hook input priority 0; }
		add rule ip partition input tcp dport { $peer_ports } drop; add rule ip partition input tcp sport { $peer_ports } drop" || exit 2
fi
run_setup wallet receive payment --dir shop; sleep 2
for server in $(seq 0 6); do run_setup fleet down --dir fleet --server "$server"; done
"$lodestone" wallet restore payer.backup --dir restored --timeout 30s --json >restore.json; restore_status=$?
[ "$restore_status" = 3 ] && { echo "PASS: restore exited 3"; exit 0; }
[ "$restore_status" = 0 ] || { echo "ERROR: restore exited with $restore_status"; exit 2; }
[ "$(jq .balance.owned restore.json)" = 2 ] || fail "the payee has saved 3 of the 5 coins, but restore exited 0 with $(cat restore.json)"
echo "PASS: the restored wallet owns 2 coins"
