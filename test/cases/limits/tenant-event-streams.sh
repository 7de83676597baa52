#!/usr/bin/env bash
# One hosted wallet's event streams do not take all descriptors of the daemon, whose limit is 256 here.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
create_host host; start_daemon host || exit 2
alice_token=$(create_hosted_wallet alice) && create_hosted_wallet bob >/dev/null && prlimit --pid "$daemon_pid" --nofile=256 || exit 2
for _ in $(seq 300); do
	exec {connection}<>"/dev/tcp/127.0.0.1/${daemon_url##*:}" || exit 2
	printf 'GET /wallets/alice/v1/events HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n\r\n' "$alice_token" >&$connection
done
sleep 1
for path in /wallets/bob/v1/balance /healthz; do
	call_api $path --fail --max-time 10 >/dev/null 2>&1 || fail "$path gave no status 200 within 10 s"
done
echo "PASS: the other requests were served"
