#!/usr/bin/env bash
# Every sync of one server takes 70 ms. promtool evaluates deploy/alerts.yml on that server's real histogram, continued for 20 minutes.
# Expected: LodestoneSlowSync ("Over 1% of commits take more than 100 ms") does not fire.
# CONTROL=1 delays each sync by 35 ms. The script needs promtool and strace.
support_directory=$(realpath "$(dirname "$0")/../support")
rules_path=$(realpath deploy/alerts.yml) && hash promtool strace || { echo "ERROR: needs deploy/alerts.yml, promtool and strace"; exit 2; }
. "$support_directory/common.bash"; . "$support_directory/daemon.bash"
delay_ms=70; [ "${CONTROL:-}" = 1 ] && delay_ms=35
fetch_route() { curl -sf --noproxy '*' --max-time 5 "http://$(get_status_address 7)/$1"; }
create_wallets payer; mint_coins payer 5
run_setup fleet down --dir fleet --server 7
strace -f --seccomp-bpf -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=${delay_ms}ms \
	"$lodestone" server run --dir fleet/server-07 --fleet fleet/fleet.toml 2>server.log &
wait_until 30 fetch_route readyz >/dev/null || { echo "ERROR: server 7 does not serve"; exit 2; }
for attempt in $(seq 40); do
	fetch_route metrics >"before-$attempt"; run_setup wallet rotate --dir payer; sleep 0.3; fetch_route metrics >"after-$attempt"
done
summary=$(python3 - "$rules_path" $delay_ms <<'PYTHON'
import collections, json, re, sys
def read_histogram(path):
    return {name: float(value) for name, value in re.findall(r"^(lodestone_sync_duration_seconds_\S+) (\S+)$", open(path).read(), re.M)}
delay, totals = int(sys.argv[2]) / 1000, collections.Counter()
for attempt in range(1, 41):
    before, after = read_histogram(f"before-{attempt}"), read_histogram(f"after-{attempt}")
    change = {name: after[name] - before[name] for name in after}
    sync_count = int(change["lodestone_sync_duration_seconds_sum"] / delay)
    # A busy test machine can make a commit really slow. Only rotations with under 25 ms beyond their injected delays count.
    slow_count = change["lodestone_sync_duration_seconds_count"] - max(value for name, value in change.items() if re.search(r'le="0\.(0\d*|1|12\d*)"', name))
    if slow_count == 0 and 0 < sync_count <= 2 and change["lodestone_sync_duration_seconds_sum"] - sync_count * delay < 0.025:
        totals.update(change)
series = [{"series": name, "values": f"0+{value}x20"} for name, value in totals.items()]
test = {"interval": "1m", "input_series": series, "alert_rule_test": [{"eval_time": "20m", "alertname": "LodestoneSlowSync", "exp_alerts": []}]}
json.dump({"rule_files": [sys.argv[1]], "tests": [test]}, open("test.yml", "w"))
print(f'{totals["lodestone_sync_duration_seconds_count"]:.0f} commits' if totals else "")
PYTHON
)
[ -n "$summary" ] || { echo "ERROR: no rotation was free of other delays; repeat on an idle machine"; exit 2; }
promtool test rules test.yml >promtool.log 2>&1 && { echo "PASS: with syncs of $delay_ms ms ($summary) LodestoneSlowSync does not fire"; exit 0; }
grep -q 'alertname="LodestoneSlowSync"' promtool.log || { cat promtool.log; echo "ERROR: promtool failed"; exit 2; }
fail "with syncs of $delay_ms ms ($summary, all under 100 ms) LodestoneSlowSync fires"
