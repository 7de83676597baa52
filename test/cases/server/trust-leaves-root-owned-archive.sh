#!/usr/bin/env bash
# A server of a service user discards its data, and is killed before it has linked data/discarded. Root then runs `server trust`. It needs root.
# Expected: every file in the data directory belongs to the service user. CONTROL=1 stops the server with SIGTERM instead.
support_directory=$(realpath "$(dirname "$0")/../support")
[ "$(id -u)" = 0 ] || { echo "ERROR: this case needs root"; exit 2; }
. "$support_directory/common.bash"
service_user=61234 server_directory=fleet/server-03
create_wallets payer; mint_coins payer 5
run_setup server snapshot --dir $server_directory snapshot
run_setup fleet down --dir fleet --server 3
rm -r $server_directory/data; run_setup fleet up --dir fleet --server 3; run_setup fleet down --dir fleet --server 3
chmod 755 . fleet; chown -R $service_user:$service_user $server_directory
signal=KILL; [ "${CONTROL:-}" = 1 ] && signal=TERM
for _ in $(seq 10); do
	rm -rf $server_directory/data; run_setup server restore --dir $server_directory --yes snapshot
	"$lodestone" server run --dir $server_directory 2>>server.log & server_pid=$!
	deadline=$((SECONDS + 10))
	until [ -e $server_directory/data/log-00000002 ] || [ $SECONDS -ge $deadline ]; do :; done
	kill -$signal $server_pid; wait $server_pid 2>/dev/null
	[ $signal = TERM ] || [ ! -e $server_directory/data/discarded ] && break
done
compgen -G "$server_directory/data/discarded*" >/dev/null || { cat server.log; echo "ERROR: server 3 did not discard its data"; exit 2; }
run_setup server trust --dir $server_directory --yes
foreign_paths=$(find $server_directory/data ! -user $service_user -printf '%p (%u, %m) ')
[ -z "$foreign_paths" ] || fail "server trust left paths that the service user cannot access: $foreign_paths"
echo "PASS: the service user owns every file"
