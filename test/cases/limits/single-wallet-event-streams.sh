#!/usr/bin/env bash
# tenant-event-streams for the daemon of one wallet: event streams must not take all its descriptors, whose limit is 256 here. CONTROL=1 opens 100 streams.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
stream_count=300; [ "${CONTROL:-0}" = 1 ] && stream_count=100
create_wallets shop; start_daemon shop && prlimit --pid "$daemon_pid" --nofile=256 || exit 2
for _ in $(seq $stream_count); do
	exec {connection}<>"/dev/tcp/127.0.0.1/${daemon_url##*:}" || exit 2
	printf 'GET /v1/events HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n' "$admin_token" >&$connection
	sleep 0.005
done
sleep 1
for path in /healthz /v1/balance; do
	status=$(call_api $path --max-time 10 -o /dev/null -w '%{http_code}' 2>/dev/null)
	[ "$status" != 000 ] || fail "$path got no answer within 10 s"
done
echo "PASS: the other requests were answered"
