#!/bin/bash
# Server 0 runs with --runtime-dir, which the timer's snapshot command does not have, so that command fails before it reaches the server.
# promtool evaluates deploy/alerts.yml on two scrapes, extrapolated to 48 hours. LodestoneSnapshotsFailing must fire.
# CONTROL=1 writes one snapshot before the failures.
support_directory=$(realpath "$(dirname "$0")/../support")
rules_path=$PWD/deploy/alerts.yml
. "$support_directory/common.bash"
. "$support_directory/daemon.bash"
. "$support_directory/faults.bash"
command -v promtool >/dev/null || abort_case "promtool is missing"
stop_servers 0
run_server 0 --runtime-dir "$directory/runtime"; wait_for_servers 0
! is_control || run_setup server snapshot --dir fleet/server-00 --runtime-dir "$directory/runtime" --keep 2 snapshots
"$lodestone" server snapshot --dir fleet/server-00 --keep 2 snapshots && { echo "PASS: the snapshot command reaches the server"; exit 0; }
scrape_metrics() { curl -sf --noproxy '*' "http://$(get_status_address 0)/metrics" >"$1" || abort_case "server 0 has no metrics"; }
scrape_metrics first.txt; sleep 3; scrape_metrics second.txt
grep '^lodestone_snapshot' second.txt
python3 - "$rules_path" >rules_test.json <<'PYTHON'
import json, sys
def read_samples(path):
    return {line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in open(path) if line.startswith(("lodestone_", "process_start"))}
first, second, interval_seconds = read_samples("first.txt"), read_samples("second.txt"), 240
series = []
for name, value in (second | {"up": 1}).items():
    # A gauge in seconds that advanced with the clock keeps advancing. The test's clock starts at 0.
    step = interval_seconds if name.endswith("_seconds") and value - first.get(name, value) > 1.5 else 0
    metric, _, labels = name.rstrip("}").partition("{")
    series.append({"series": f'{metric}{{job="lodestone",instance="server-0",{labels}}}', "values": f"{0 if value > 1e9 else value:f}+{step}x720"})
expression = 'count(ALERTS{alertname="LodestoneSnapshotsFailing",alertstate="firing"})'
json.dump({"rule_files": [sys.argv[1]], "evaluation_interval": "4m", "tests": [{"interval": "4m", "input_series": series,
    "promql_expr_test": [{"expr": expression, "eval_time": "48h", "exp_samples": [{"labels": "{}", "value": 1}]}]}]}, sys.stdout)
PYTHON
promtool test rules rules_test.json >promtool.log 2>&1 && { echo "PASS: LodestoneSnapshotsFailing fires"; exit 0; }
grep -q 'got: *nil' promtool.log || { cat promtool.log; abort_case "promtool failed"; }
fail "the snapshot command fails, the server has never written a snapshot, and LodestoneSnapshotsFailing is silent after 48 hours"
