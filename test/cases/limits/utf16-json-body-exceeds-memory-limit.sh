#!/usr/bin/env bash
# A hosted wallet previews a JSON body of 28 MiB under GOMEMLIMIT=256MiB, 12 times in sequence. The body is one unknown field's name, in UTF-16 with a byte order mark.
# Expected: status 400, and the daemon's peak memory stays within the limit. CONTROL=1 sends a body of that size in UTF-8.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
limit_mib=256 body_mib=28 encoding=utf-16 character_size=2; [ "${CONTROL:-0}" != 1 ] || encoding=utf-8 character_size=3
create_host host
GOMEMLIMIT=${limit_mib}MiB start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
token=$(create_hosted_wallet tenant) || exit 2
python3 -c "import sys; sys.stdout.buffer.write(('{\"' + '\u4e00' * (($body_mib << 20) // $character_size) + '\":1}').encode('$encoding'))" >body.json
for _ in $(seq 12); do
	status=$(call_api /wallets/tenant/v1/preview -H 'Content-Type: application/json' --data-binary @body.json -o response.json -w '%{http_code}')
	[ "$status" = 400 ] || { echo "ERROR: the status is $status, expected 400"; exit 2; }
done
peak_mib=$(awk '$1 == "VmHWM:" { printf "%d", $2 / 1024 }' "/proc/$daemon_pid/status")
[ "$peak_mib" -le $limit_mib ] || fail "sequential bodies of $body_mib MiB take the daemon to $peak_mib MiB, expected at most $limit_mib MiB"
echo "PASS: the daemon's peak is $peak_mib MiB"
