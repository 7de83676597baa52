#!/usr/bin/env python3
"""Prints, as Markdown, where the time of a report's first restore went. Times count from the process start."""

import argparse
import bisect
import gzip
import json
import math
import statistics
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TICKS_PER_SECOND = 100
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SHARE_NAMES = ["Computing", "System calls", "Other programs", "Disk wait", "Withheld", "Idle"]
WAITING_WALLETS, HELD_FIXES = 'queue_depth{queue="waiting_wallets"}', 'queue_depth{queue="held_fixes"}'
PENDING_FIXES = 'queue_depth{queue="pending_fixes"}'
QUIET_WINDOW = (-12.0, -2.0)
LAST_MACHINE_COUNT = 3

Window = tuple[float, float]
Row = Sequence[str | float]
Json = dict[str, Any]


@dataclass
class Machine:
    name: str
    samples: list[dict[str, float]]

    def get_value(self, key: str, time: float) -> float:
        """Interpolates key linearly at time."""
        index = bisect.bisect(self.samples, time, key=lambda sample: sample["time"])
        if not 0 < index < len(self.samples):
            raise ValueError(f"{self.name} has no samples around {time:.2f} s")
        before, after = self.samples[index - 1], self.samples[index]
        weight = (time - before["time"]) / (after["time"] - before["time"])
        return before.get(key, 0) * (1 - weight) + after.get(key, 0) * weight

    def get_increase(self, key: str, window: Window) -> float:
        return self.get_value(key, window[1]) - self.get_value(key, window[0])

    def get_rate(self, key: str, window: Window) -> float:
        return self.get_increase(key, window) / (window[1] - window[0])

    def get_mean(self, key: str, window: Window) -> float:
        start, end = window
        return statistics.fmean(self.get_value(key, start + (end - start) * step / 50) for step in range(51))

    def get_core_seconds(self, window: Window) -> dict[str, float]:
        """Divides the time of all cores among SHARE_NAMES."""
        ticks = {state: self.get_increase(f"cpu_{state}", window) for state in CPU_STATES}
        busy = sum(ticks[state] for state in ("user", "nice", "system", "irq", "softirq"))
        user, system = self.get_increase("bench_user", window), self.get_increase("bench_system", window)
        values = [user, system, busy - user - system, ticks["iowait"], ticks["steal"], ticks["idle"]]
        return {name: value / TICKS_PER_SECOND for name, value in zip(SHARE_NAMES, values)}

    def get_shares(self, window: Window) -> dict[str, float]:
        seconds = self.get_core_seconds(window)
        return {name: 100 * value / sum(seconds.values()) for name, value in seconds.items()}

    def find_queue_end(self, key: str, window: Window) -> float:
        """Returns the time of the last sample in window with over 1% of the peak of gauge key."""
        samples = [sample for sample in self.samples if window[0] <= sample["time"] <= window[1]]
        threshold = max(sample.get(key, 0) for sample in samples) / 100
        return max((sample["time"] for sample in samples if sample.get(key, 0) > threshold), default=0)


def load_machine(directory: Path, name: str, start_time: float) -> Machine:
    paths = list(directory.rglob(f"{name}.samples.gz"))
    if len(paths) != 1:
        raise ValueError(f"{directory} has {len(paths)} files named {name}.samples.gz, expected 1")
    with gzip.open(paths[0], "rt") as lines:
        return Machine(name, [sample | {"time": sample["time"] - start_time} for sample in map(json.loads, lines)])


def get_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[max(math.ceil(quantile * len(ordered)) - 1, 0)]


def print_table(title: str, header: Sequence[str], rows: Iterable[Row]) -> None:
    print(f"\n### {title}\n\n| {' | '.join(header)} |\n{'|---' * len(header)}|")
    for row in rows:
        cells = (cell if isinstance(cell, str) else f"{cell:,.{0 if abs(cell) >= 100 else 1}f}" for cell in row)
        print(f"| {' | '.join(cells)} |")


class Storm:
    def __init__(self, report: Json, sample_directory: Path) -> None:
        self.report, self.restore = report, report["restores"][0]
        self.breakdown = self.restore["breakdown"]
        self.shards: list[Json] = self.breakdown["shards"]
        start_time, target_index = self.breakdown["start_unix_s"], self.restore["servers"][0]
        self.relays = [load_machine(sample_directory, f"server-{s['index']}", start_time) for s in report["servers"]]
        self.target = self.relays.pop(target_index)
        self.wallets = [load_machine(sample_directory, f"wallets-{i}", start_time) for i in range(len(self.shards))]
        self.groups = {"Target": [self.target], "Relays": self.relays, "Wallets": self.wallets}
        for index in range(len(report.get("hosts") or [])):
            self.groups[f"Host {index}"] = [load_machine(sample_directory, f"host-{index}", start_time)]
        if relay_count := report["workload"].get("relays", 0) * len(report["servers"]):
            names = [f"relay-{index}" for index in range(relay_count)]
            self.groups["Separate relays"] = [load_machine(sample_directory, name, start_time) for name in names]
        self.serving_time, self.heal_time = self.restore["serving_seconds"], self.restore["heal_seconds"]
        # The last coins of a machine come so late that its own 99% marks the end of its load.
        self.bulk_end = get_quantile((shard["healed_s"]["p99"] for shard in self.shards), 0.9)
        self.tail_start = get_quantile((shard["healed_s"]["max"] for shard in self.shards), 0.9)
        self.bulk = (self.serving_time, self.bulk_end)

    def print_phases(self) -> None:
        phases = {
            "Target serves": [self.serving_time],
            "Relay has notified 99%": [m.find_queue_end(WAITING_WALLETS, (0, self.heal_time)) for m in self.relays],
        }
        for name, stage, quantile in [
            ("has 99% of its tickets", "ticketed_s", "p99"),
            ("has healed 50%", "healed_s", "p50"),
            ("has healed 99%", "healed_s", "p99"),
            ("has healed 99.9%", "healed_s", "p999"),
            ("has healed all", "healed_s", "max"),
        ]:
            if all(shard[stage] for shard in self.shards):  # The benchmark sees no ticket or fix of a host.
                phases[f"Wallet machine {name}"] = [shard[stage][quantile] for shard in self.shards]
        rows: list[Row] = [[name, *(get_quantile(times, q) for q in (0.5, 0.9, 1))] for name, times in phases.items()]
        print_table("Phases, s", ["Phase", "50% of machines", "90%", "Last"], rows)

    def print_requests(self) -> None:
        rows = [["Payment before the fault", self.report["quiet_p50_ms"], self.report["quiet_p99_ms"]]]
        for name in ("payment", "ticket", "fix"):
            latency = self.breakdown[f"{name}_latency_s"]
            if latency:
                rows.append([f"{name.capitalize()} during the heal", 1000 * latency["p50"], 1000 * latency["p99"]])
        print_table("Requests, ms", ["Request", "p50", "p99"], rows)

    def print_shares(self) -> None:
        windows = {"Quiet": QUIET_WINDOW, "Start-up": (0, self.serving_time), "Bulk": self.bulk}
        if self.tail_start > self.bulk_end:
            windows["Last coins"] = (self.bulk_end, self.tail_start)
        rows: list[Row] = []
        for window_name, window in windows.items():
            for group_name, machines in self.groups.items():
                means = [statistics.fmean(m.get_shares(window)[name] for m in machines) for name in SHARE_NAMES]
                disk_busy = statistics.fmean(m.get_rate("disk_busy_ms", window) for m in machines) / 10
                rows.append([f"{window_name}, {window[0]:.1f} to {window[1]:.1f} s", group_name, *means, disk_busy])
        print_table("Shares of core time, %", ["Window", "Machines", *SHARE_NAMES, "Disk busy"], rows)

    def print_timeline(self) -> None:
        rows = []
        for second in range(math.ceil(self.heal_time)):
            window = (second, second + 1)
            rows.append([
                str(second),
                sum(self.restore["healed_per_250_ms"][4 * second : 4 * second + 4]),
                *(sum(m.get_mean(key, window) for m in self.relays) for key in (WAITING_WALLETS, HELD_FIXES)),
                self.target.get_mean(PENDING_FIXES, window),
                self.target.get_rate("disk_read_bytes", window) / 1e6,
                *(statistics.fmean(m.get_shares(window)["Idle"] for m in group) for group in self.groups.values()),
                sum(m.get_increase("Udp:RcvbufErrors", window) for group in self.groups.values() for m in group),
            ])
        header = ["Second", "Coins healed", "Wallets awaiting a notice", "Coins held at relays", "Coins at the target"]
        header += ["Target reads, MB/s", *(f"{name} idle, %" for name in self.groups), "Dropped datagrams"]
        print_table("What was waited for", header, rows)

    def print_work(self) -> None:
        """Prints the least time of each group if its work above the quiet load had used every core that was idle."""
        rows: list[Row] = []
        for name, machines in self.groups.items():
            spare_cores = work = 0.0
            for machine in machines:
                quiet, storm = machine.get_core_seconds(QUIET_WINDOW), machine.get_core_seconds((0, self.bulk_end))
                quiet_cores = sum(quiet[key] for key in SHARE_NAMES[:3]) / (QUIET_WINDOW[1] - QUIET_WINDOW[0])
                work += sum(storm[key] for key in SHARE_NAMES[:3]) - quiet_cores * self.bulk_end
                spare_cores += (sum(storm.values()) - storm["Withheld"]) / self.bulk_end - quiet_cores
            rows.append([name, work, spare_cores, work / spare_cores])
        print_table("Work of the storm", ["Machines", "Core-seconds", "Spare cores", "Least time, s"], rows)

    def print_last_machines(self) -> None:
        wallet_rows = [
            [
                machine.name, shard["healed_s"]["max"], shard["healed_s"]["p99"],
                shard["requested_s"]["max"] if shard["requested_s"] else 0,
                shard["healed_s"]["count"], 1000 * shard["max_lag_s"], *self.describe_load(machine),
            ]
            for machine, shard in zip(self.wallets, self.shards)
        ]
        relay_rows = [
            [
                machine.name, machine.find_queue_end(WAITING_WALLETS, (0, self.heal_time)),
                max(s.get(WAITING_WALLETS, 0) for s in machine.samples if 0 <= s["time"] <= self.heal_time),
                *self.describe_load(machine),
            ]
            for machine in [*self.relays, self.target]
        ]
        wallet_header = ["All healed, s", "99%, s", "Last request, s", "Coins", "Longest lag, ms"]
        for title, header, rows in [
            ("Last wallet machines", wallet_header, wallet_rows),
            ("Last servers", ["99% notified, s", "Most waiting wallets"], relay_rows),
        ]:
            median = ["Median", *map(statistics.median, list(zip(*rows))[1:])]
            last_rows = sorted(rows, key=lambda row: row[1], reverse=True)[:LAST_MACHINE_COUNT]
            print_table(title, ["Machine", *header, "Withheld, %", "Idle, %"], [*last_rows, median])

    def describe_load(self, machine: Machine) -> list[float]:
        shares = machine.get_shares(self.bulk)
        return [shares["Withheld"], shares["Idle"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_path", type=Path, help="the coordinator's JSON report")
    parser.add_argument("sample_directory", type=Path, help="has every role's samples, at any depth")
    arguments = parser.parse_args()
    report = json.loads(arguments.report_path.read_text())
    storm = Storm(report, arguments.sample_directory)
    print(f"{report['name']}, {report['verdict']}: {storm.restore['fractured_coins']:,} coins healed", end=" ")
    print(f"in {storm.heal_time:.1f} s on {report['hardware']}.")
    storm.print_phases()
    storm.print_requests()
    storm.print_shares()
    storm.print_timeline()
    storm.print_work()
    storm.print_last_machines()


if __name__ == "__main__":
    main()
