#!/usr/bin/env bash
# Packet loss delays the last flight of server 24's TLS handshake with server 0. Meanwhile server 24 is killed and started again.
# Its kernel then delivers that flight. Expected: no duplicate identity is reported, since the two processes never ran at once.
# CONTROL=1 does not restart server 24. Needs nft.
support_directory=$(realpath "$(dirname "$0")/../support")
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn bash "$0"
ip link set lo up || exit 2
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
get_peer_port() { sed -n "s/^peer_address = '.*:\(.*\)'/\1/p" fleet/fleet.toml | sed -n "$(($1 + 1))p"; }
get_duplicate_count() { curl -s --noproxy '*' "http://$(get_status_address 0)/metrics" | sed -n 's/^lodestone_duplicate_identities //p'; }
has_duplicate() { [ "$(get_duplicate_count)" != 0 ]; }
has_dropped_flight() { nft list chain inet path loss | grep -q 'packets [1-9]'; }
has_exited() { [ ! -e "/proc/$1/fd/0" ]; }
count_disconnections() { grep -c 'peer disconnected.* peer=24 ' fleet/server-00/server.log; }
has_disconnected() { [ "$(count_disconnections)" -gt "$1" ]; }
delay_handshake() {
	local old_pid=$(get_server_pid 24) disconnection_count=$(count_disconnections)
	# Server 24 alone dials again. Once server 0 has sent its flight, the connection loses what server 24 sends.
	nft -f - <<-RULES || abort_case "nft failed"
		flush ruleset
		table inet path {
			chain dial { type filter hook input priority 0; tcp dport $(get_peer_port 24) tcp flags syn reject with tcp reset; tcp dport $(get_peer_port 0) tcp flags syn ct mark set 1; }
			chain loss { type filter hook input priority 1; ct mark 1 ct direction original ct reply bytes > 1000 meta length > 200 counter drop; }
		}
	RULES
	kill -STOP "$old_pid"
	wait_until 20 has_disconnected "$disconnection_count"; kill -CONT "$old_pid"
	wait_until 10 has_dropped_flight || abort_case "no handshake flight was dropped"
	is_control || { kill -KILL "$old_pid"; wait_until 5 has_exited "$old_pid" || abort_case "server 24 did not exit"; }
	nft flush chain inet path dial
	is_control || run_server 24
	sleep 1.5; nft flush chain inet path loss
}
# The retransmission must arrive after the new process has connected, and within the handshake timeout. A busy machine can miss that.
for attempt in 1 2 3; do
	sleep 1; delay_handshake; wait_until 5 has_duplicate && break
	[ "$attempt" = 3 ] && { echo "PASS: no duplicate identity was reported"; exit 0; }
done
duplicate_count=$(get_duplicate_count); grep 'several processes' fleet/server-00/server.log; "$lodestone" fleet status --dir fleet >status.log 2>&1; exit_code=$?
fail "lodestone_duplicate_identities = $duplicate_count on server 0 and fleet status exits $exit_code, although the old process exited before the new one started"
