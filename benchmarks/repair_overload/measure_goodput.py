#!/usr/bin/env python3
"""Measure repair goodput at one offered load, with a target that is short of CPU.

Server 7 is restored while the wallets are offline. It is then pinned to one core,
at a lower priority than a busy loop on that core, so that the target and not the
machine limits the repair. The other processes leave that core, so that the target's
share does not fall as their load rises. The wallets wake evenly over WAKE_SECONDS, which
sets the offered load. Goodput is the rate at which the first 90% of the fractured coins heal.
A higher NICENESS, 12 by default, gives the target less of its core.

Usage: measure_goodput.py LODESTONE_BENCH_BINARY WAKE_SECONDS [NICENESS]
"""

import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time
from typing import Any

RESTORE_AT_S = 1
THROTTLE_AT_S = 5
WAKE_AT_S = 6
WAKE_STEP_COUNT = 40
MIN_REPAIR_SECONDS = 15
DEFAULT_NICENESS = 12


def build_workload(wake_seconds: float) -> dict[str, Any]:
    faults = [{"at_s": RESTORE_AT_S, "kind": "restore_snapshot", "servers": [7], "stale_changes": 50000}]
    for step in range(WAKE_STEP_COUNT):
        at_s = WAKE_AT_S + wake_seconds * step / WAKE_STEP_COUNT
        faults.append({"at_s": at_s, "kind": "wallets_online", "fraction": 1 / (WAKE_STEP_COUNT - step)})
    return {
        "name": "repair-overload", "seed": 11, "wallets": 40000, "coins": 1200000,
        "duration_s": WAKE_AT_S + max(wake_seconds + 2, MIN_REPAIR_SECONDS), "transfers_per_s": 10, "coins_per_payment": {"1": 1.0},
        "offline_wallet_fraction": 1.0, "faults": faults,
    }


def list_threads(pid: int) -> list[int]:
    return [int(name) for name in os.listdir(f"/proc/{pid}/task")]


def throttle_target(bench_pid: int, niceness: int) -> subprocess.Popen[bytes]:
    """Pin the newest child of bench_pid, which is the restored server, and return the busy loop."""
    target_pid = int(subprocess.check_output(["pgrep", "--newest", "--parent", str(bench_pid)]))
    cores = {max(os.sched_getaffinity(0))}
    for pid in [bench_pid, *map(int, subprocess.check_output(["pgrep", "--parent", str(bench_pid)]).split())]:
        for thread_id in list_threads(pid):
            os.sched_setaffinity(thread_id, os.sched_getaffinity(0) - cores)
    for thread_id in list_threads(target_pid):
        os.sched_setaffinity(thread_id, cores)
        os.setpriority(os.PRIO_PROCESS, thread_id, niceness)
    return subprocess.Popen(["taskset", "--cpu-list", str(max(cores)), "timeout", "600", "sh", "-c", "while :; do :; done"])


def run_workload(binary: str, workload: dict[str, Any], niceness: int) -> dict[str, Any]:
    """Return the report of workload. Raise an error unless every check holds."""
    with tempfile.TemporaryDirectory() as directory:
        workload_path, report_path = pathlib.Path(directory, "workload.json"), pathlib.Path(directory, "report.json")
        workload_path.write_text(json.dumps(workload))
        command = [binary, "run", "--workload", str(workload_path), "--report", str(report_path), "--dir", directory, "--shards", "4",
                   "--disable-poll-spread"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as bench:
            assert bench.stdout is not None
            output = []
            for line in bench.stdout:
                output.append(line)
                if "phase ready took" in line:
                    time.sleep(THROTTLE_AT_S)
                    busy_loop = throttle_target(bench.pid, niceness)
                    output.extend(bench.stdout)
                    busy_loop.terminate()
        if bench.returncode != 0:
            sys.exit("".join(output))
        return json.loads(report_path.read_text())


def compute_goodput(series: list[dict[str, int]]) -> tuple[int, float]:
    """Return the fractured coins at WAKE_AT_S, and the coins a second until 90% of them have healed."""
    counts = [point["fractured_online"] + point["fractured_offline"] for point in series[WAKE_AT_S:]] + [0]
    remaining_count = counts[0] / 10
    index = next(index for index, count in enumerate(counts) if count <= remaining_count)
    seconds = index - (remaining_count - counts[index]) / (counts[index - 1] - counts[index])
    return counts[0], (counts[0] - remaining_count) / seconds


def main() -> None:
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    wake_seconds = float(sys.argv[2])
    niceness = int(sys.argv[3]) if len(sys.argv) == 4 else DEFAULT_NICENESS
    report = run_workload(sys.argv[1], build_workload(wake_seconds), niceness)
    coin_count, goodput = compute_goodput(report["series"])
    print(f"offered {coin_count / wake_seconds:.0f} coins/s, goodput {goodput:.0f} coins/s, "
          f"slowest wallet {report['woken_heal_seconds']:.1f} s, "
          f"{report['tickets_expired']} of {report['tickets_issued']} tickets expired")


if __name__ == "__main__":
    main()
