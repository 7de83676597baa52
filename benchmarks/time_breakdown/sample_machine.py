#!/usr/bin/env python3
"""Samples the cumulative counters of one Linux machine until SIGTERM, as gzipped JSON lines for build_table.py."""

import argparse
import contextlib
import gzip
import http.client
import json
import os
import signal
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SECTOR_BYTES = 512
METRIC_NAMES = (
    "queue_depth", "repair_", "catch_up_progress_ratio", "fixes_total", "sync_duration_seconds_", "requests_total",
    "refusals_total", "fractured_coins", "relay_", "subscribers",
)
NETWORK_COUNTERS = (
    "Udp:InDatagrams", "Udp:OutDatagrams", "Udp:RcvbufErrors", "Tcp:InSegs", "Tcp:OutSegs", "Tcp:RetransSegs",
)


def read_cpu_ticks() -> dict[str, float]:
    fields = Path("/proc/stat").read_text().split(maxsplit=len(CPU_STATES) + 1)[1:]
    return {f"cpu_{state}": int(ticks) for state, ticks in zip(CPU_STATES, fields)}


def is_in_session(process_id: int) -> bool:
    """Spares a read of every process's statistics, which took 4% of a core."""
    return os.getsid(process_id) == os.getsid(0)


def read_process_ticks() -> dict[str, float]:
    """Returns the user and system ticks of the benchmark's processes, those that have ended included."""
    ticks: Counter[str] = Counter()
    for process_id in os.listdir("/proc"):
        with contextlib.suppress(OSError):
            if not process_id.isdigit() or not is_in_session(int(process_id)):
                continue
            name, _, rest = Path(f"/proc/{process_id}/stat").read_text().partition("(")[2].rpartition(")")
            if name.startswith("lodestone"):
                user, system, children_user, children_system = map(int, rest.split()[11:15])
                ticks.update(bench_user=user + children_user, bench_system=system + children_system)
    return dict(ticks)


def read_disk_counters() -> dict[str, float]:
    counters: Counter[str] = Counter()
    for device in Path("/sys/block").glob("*/device"):
        fields = [int(field) for field in (device.parent / "stat").read_text().split()]
        counters.update(disk_read_bytes=fields[2] * SECTOR_BYTES, disk_written_bytes=fields[6] * SECTOR_BYTES)
        counters.update(disk_busy_ms=fields[9])
    return dict(counters)


def read_network_counters() -> dict[str, float]:
    counters: dict[str, float] = {}
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    for names, values in zip(lines[::2], lines[1::2]):
        for name, value in zip(names, values):
            if names[0] + name in NETWORK_COUNTERS:
                counters[names[0] + name] = int(value)
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, *fields = line.split()
        for name, index in {"in_bytes": 0, "in_packets": 1, "out_bytes": 8, "out_packets": 9}.items():
            counters[interface + name] = int(fields[index])
    return counters


def read_metrics(url: str) -> dict[str, float]:
    """Returns the nonzero METRIC_NAMES of the server at url, or none while it does not answer."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, timeout=0.2) as response:
            lines = response.read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        return {}
    pairs = (line.removeprefix("lodestone_").rpartition(" ") for line in lines if "_bucket" not in line)
    return {name: float(value) for name, _, value in pairs if name.startswith(METRIC_NAMES) and float(value) != 0}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", help="ROLE-INDEX.samples.gz")
    parser.add_argument("--metrics-url", help="the /metrics route of this machine's server or relay")
    parser.add_argument("--interval-s", type=float, default=0.25)
    arguments = parser.parse_args()
    is_stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: is_stopped.set())
    with gzip.open(arguments.output_path, "wt") as output:
        while not is_stopped.wait(arguments.interval_s - time.time() % arguments.interval_s):
            sample = {"time": round(time.time(), 3)} | read_cpu_ticks() | read_process_ticks()
            sample |= read_disk_counters() | read_network_counters()
            if arguments.metrics_url:
                sample |= read_metrics(arguments.metrics_url)
            print(json.dumps(sample), file=output)


if __name__ == "__main__":
    main()
