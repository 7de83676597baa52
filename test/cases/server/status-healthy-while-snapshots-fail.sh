#!/usr/bin/env bash
# Every snapshot of server 0 has failed, so it has no backup. Expected: 'fleet status' lists a problem, as the alert
# LodestoneSnapshotsFailing fires. CONTROL=1 writes the snapshot, and expects no problem.
support_directory=$(realpath "$(dirname "$0")/../support")
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"; . "$support_directory/faults.bash"
if is_control; then mkdir backups; else touch backups; fi
"$lodestone" server snapshot --dir "$(get_server_directory 0)" backups/snapshot; exit_code=$?
[ $exit_code = $(is_control && echo 0 || echo 1) ] || abort_case "the snapshot exits $exit_code"
sleep 3
problems=$("$lodestone" fleet status --dir fleet --json | jq -r '[.problems[].text] | join("; ")')
if is_control; then
	[ -z "$problems" ] || fail "'fleet status' reports $problems, expected no problem"
else
	[[ $problems == *snapshot* ]] || fail "'fleet status' lists no problem of snapshots, although all of server 0 have failed: '$problems'"
fi
echo "PASS: the problems are '$problems'"
