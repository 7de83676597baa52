#!/usr/bin/env bash
# Server 7 returns with an intact disk after missing 100,000 coins. Its peer links carry 25 Mbit/s, so it needs over 15 s to learn them,
# as it would for 4 million coins at 1 Gbit/s.
# Expected: while it lacks coins, `fleet status` does not present its totals as complete.
# CONTROL=1 leaves out the rate limit.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 LODESTONE=$(realpath "$LODESTONE") exec unshare -rmn bash "$(realpath "$0")"
ip link set lo up mtu 1500 && mount -t tmpfs tmpfs /dev/shm || { echo "ERROR: no private network"; exit 2; }
. "$support_directory/common.bash"
coin_count=100000
create_wallets payer
run_setup fleet down --dir fleet --server 7
run_setup mint $coin_count --dir payer --key fleet/mint-key.toml --yes --timeout 200s
sleep 2
if [ "${CONTROL:-}" != 1 ]; then
	# The other links are established, so each new peer connection is one of server 7.
	peer_ports=$(sed -n "s/^peer_address = '.*:\(.*\)'/\1/p" fleet/fleet.toml | paste -sd,)
	tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:7 htb rate 25mbit && nft -f - <<END || { echo "ERROR: cannot limit the rate"; exit 2; }
table inet shaping {
	chain output {
		type filter hook output priority 0
		tcp dport { $peer_ports } tcp flags == syn ct mark set 7
		ct mark 7 meta priority set 1:7
	}
}
END
fi
run_setup fleet up --dir fleet --server 7
for _ in $(seq 60); do
	"$lodestone" fleet status --dir fleet --json >status.json 2>status.log; status_code=$?
	[ "$(jq .is_complete status.json)" = true ] && break
	[ "$(jq '.servers[7].coins' status.json)" = $coin_count ] && break
	sleep 1
done
read -r is_complete fractured_count known_count uptime < <(jq -r '[.is_complete, .fractured_coins, .servers[7].coins, .servers[7].uptime_seconds] | @tsv' status.json)
echo "after ${uptime%.*} s: exit $status_code, is_complete $is_complete, $fractured_count fractured; server 7 knows $known_count of $coin_count coins"
"$lodestone" fleet status --dir fleet | tail -n 2
[ "$is_complete" = true ] && [ "$fractured_count" -lt $coin_count ] &&
	fail "fleet status exits $status_code and calls $fractured_count fractured coins complete, expected $coin_count or a lower bound"
echo "PASS: the totals were exact or marked as lower bounds"
