#!/usr/bin/env python3
"""Finds the saturation rate of Lodestone or etcd on workloads/peak.json.

usage: find_saturation.py START_RATE lodestone|etcd COMMAND...

COMMAND is `bin/lodestone-bench run` or this directory's program, with any further
flags. Run it from the repository's root. A rate is sustained if, over 15 s, every
check holds and p99 is under 1 s. The search moves from START_RATE in steps of 4,000.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

STEP = 4000
DURATION_SECONDS = 15
MAX_P99_MS = 1000


def is_sustained(system: str, command: list[str], rate: int) -> bool:
    """Runs rate changes a second once, and prints the result."""
    command = [*command, "--workload", "workloads/peak.json"]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "report.json")
        if system == "etcd":
            command += ["--rate", str(rate), "--duration", str(DURATION_SECONDS)]
        else:
            command += ["--transfers-per-s", str(rate), "--duration-s", str(DURATION_SECONDS), "--report", str(path)]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        if process.returncode != 0:
            print(f"{system} at {rate}: failed: {process.stderr[-200:]}", flush=True)
            return False
        report = json.loads(process.stdout if system == "etcd" else path.read_text())
    prefix = "" if system == "etcd" else "quiet_"
    p50, p99 = report[prefix + "p50_ms"], report[prefix + "p99_ms"]
    print(f"{system} at {rate}: {report['transfers_per_s']:.0f}/s, p50 {p50} ms, p99 {p99} ms", flush=True)
    return p99 is not None and p99 < MAX_P99_MS and report.get("skipped_payments", 0) == 0


def main() -> None:
    if len(sys.argv) < 4 or sys.argv[2] not in ("lodestone", "etcd"):
        sys.exit(__doc__)
    rate, system, command = int(sys.argv[1]), sys.argv[2], sys.argv[3:]
    if is_sustained(system, command, rate):
        while is_sustained(system, command, rate + STEP):
            rate += STEP
    else:
        rate -= STEP
        while rate > 0 and not is_sustained(system, command, rate):
            rate -= STEP
    print(f"{system} sustains {max(rate, 0)} changes/s")


if __name__ == "__main__":
    main()
