#!/usr/bin/env bash
# A hosted wallet previews one JSON body of 28 MiB, which is within its share under GOMEMLIMIT=256MiB. The body is one unknown field's name, of non-printable bytes.
# Expected: status 400, and the daemon's peak memory stays within the limit. CONTROL=1 has those bytes in the value of `payment`.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
limit_mib=256 body_mib=28 byte_value=${BYTE_VALUE:-127}
create_host host
GOMEMLIMIT=${limit_mib}MiB start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
token=$(create_hosted_wallet tenant) || exit 2
prefix='{"' suffix='":1}'; [ "${CONTROL:-0}" = 1 ] && prefix='{"payment":"' suffix='"}'
{ printf %s "$prefix"; head -c $((body_mib << 20)) /dev/zero | tr '\0' "\\$(printf %o "$byte_value")"; printf %s "$suffix"; } >body.json
status=$(call_api /wallets/tenant/v1/preview -H 'Content-Type: application/json' --data-binary @body.json -o response.json -w '%{http_code}')
peak_mib=$(awk '$1 == "VmHWM:" { printf "%d", $2 / 1024 }' "/proc/$daemon_pid/status")
[ "$status" = 400 ] || { echo "ERROR: the status is $status, expected 400"; exit 2; }
[ "$peak_mib" -le $limit_mib ] || fail "one body of $body_mib MiB takes the daemon to $peak_mib MiB, expected at most $limit_mib MiB"
echo "PASS: the daemon's peak is $peak_mib MiB"
