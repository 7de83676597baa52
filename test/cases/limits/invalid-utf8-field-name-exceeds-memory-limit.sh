#!/usr/bin/env bash
# A hosted wallet previews a JSON body of 28 MiB under GOMEMLIMIT=256MiB, 8 times in sequence. The body is one unknown field's name, of bytes that are not UTF-8.
# Expected: status 400, and the daemon's peak memory stays within the limit. CONTROL=1 uses byte 127, which is valid UTF-8.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
limit_mib=256 body_mib=28 octal_byte=377; [ "${CONTROL:-0}" != 1 ] || octal_byte=177
create_host host
GOMEMLIMIT=${limit_mib}MiB start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
token=$(create_hosted_wallet tenant) || exit 2
{ printf '{"'; head -c $((body_mib << 20)) /dev/zero | tr '\0' "\\$octal_byte"; printf '":1}'; } >body.json
for _ in $(seq 8); do
	status=$(call_api /wallets/tenant/v1/preview -H 'Content-Type: application/json' --data-binary @body.json -o response.json -w '%{http_code}')
	[ "$status" = 400 ] || { echo "ERROR: the status is $status, expected 400"; exit 2; }
done
peak_mib=$(awk '$1 == "VmHWM:" { printf "%d", $2 / 1024 }' "/proc/$daemon_pid/status")
[ "$peak_mib" -le $limit_mib ] || fail "sequential bodies of $body_mib MiB take the daemon to $peak_mib MiB, expected at most $limit_mib MiB"
echo "PASS: the daemon's peak is $peak_mib MiB"
