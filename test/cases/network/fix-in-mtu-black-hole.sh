#!/usr/bin/env bash
# The wallet's path silently drops datagrams above MTU bytes, and carries TCP, as a tunnel that clamps the MSS does.
# Server 7 returns with an empty disk. Expected: the wallet falls back to TCP, as it does if every datagram is lost,
# and repairs its 8 coins. CONTROL=1 drops nothing. Needs nft.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn bash "$0"
ip link set lo up || exit 2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
mtu=${MTU:-900} repair_timeout=${REPAIR_TIMEOUT:-60}
get_fractured_count() { curl -s --noproxy '*' "http://$(get_status_address 7)/metrics" | sed -n 's/^lodestone_fractured_coins //p'; }
is_healed() { [ "$(get_fractured_count)" = 0 ]; }
# drop_datagrams SIZE drops every IP packet with UDP above SIZE bytes. Servers use no UDP between each other.
drop_datagrams() {
	nft -f - <<-RULES || { echo "ERROR: nft failed"; exit 2; }
		flush ruleset
		table inet path { chain input { type filter hook input priority 0; meta l4proto udp meta length > $1 drop; }; }
	RULES
}
create_wallets payer shop; mint_coins payer 8; send_payment payer 8 payment
[ "${CONTROL:-0}" = 1 ] || drop_datagrams "$mtu"
run_setup wallet receive payment --dir shop
run_setup fleet down --dir fleet --server 7; rm -rf fleet/server-07/data; run_setup fleet up --dir fleet --server 7
"$lodestone" wallet repair --dir shop --timeout 30s >repair.log 2>&1; exit_code=$?
[ $exit_code = 0 ] && is_healed && { echo "PASS: wallet repair healed the 8 coins"; exit 0; }
tail -3 repair.log
start_daemon shop; wait_until "$repair_timeout" is_healed; fractured_count=$(get_fractured_count); stop_daemon
drop_datagrams 0; "$lodestone" wallet repair --dir shop --timeout 30s >/dev/null 2>&1
fail "with datagrams above $mtu bytes lost, wallet repair exits with $exit_code, and $fractured_count of 8 coins are fractured after $repair_timeout s of wallet serve;" \
	"with every datagram lost, wallet repair leaves $(get_fractured_count)"
