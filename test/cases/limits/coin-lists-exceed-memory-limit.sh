#!/usr/bin/env bash
# One hosted wallet posts 30 concurrent checks, 4 times, under GOMEMLIMIT=256MiB. Each body has 2 MB, and lists coin 1 a million times.
# Expected: the daemon's peak memory stays within the limit. CONTROL=1 lists the coin once, and pads the body to the same size with spaces.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/database.bash"
limit_mib=256 element='1,'; [ "${CONTROL:-0}" != 1 ] || element='  '
create_host host
GOMEMLIMIT=${limit_mib}MiB start_daemon host || { echo "ERROR: the daemon did not start"; exit 2; }
token=$(create_hosted_wallet tenant) || exit 2
python3 -c "print('{\"coins\":[' + '$element' * 1000000 + '1]}')" >body.json
post_checks() { for _ in 1 2 3 4; do call_api /wallets/tenant/v1/check --data-binary @body.json -o /dev/null -w '%{http_code}\n'; done; }
client_pids=(); for _ in $(seq 30); do post_checks >>statuses.txt & client_pids+=($!); done; wait "${client_pids[@]}"
! grep -qvE '^(400|409|413|503)$' statuses.txt || { echo "ERROR: the statuses are $(sort -u statuses.txt | xargs), expected refusals"; exit 2; }
peak_mib=$(awk '$1 == "VmHWM:" { printf "%d", $2 / 1024 }' "/proc/$daemon_pid/status")
[ "$peak_mib" -le $limit_mib ] || fail "30 concurrent bodies of 2 MB take the daemon to $peak_mib MiB, expected at most $limit_mib MiB"
echo "PASS: the daemon's peak is $peak_mib MiB"
