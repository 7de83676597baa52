#!/usr/bin/env python3
"""Checks the record of test/audit/run against the promises. The exit code is 1 after a violation."""
import argparse
import gc
import importlib
import json
import multiprocessing
import os
import sys
from collections import Counter
from pathlib import Path

from audit_record import RULES, Record
from process_rules import count_confirmed_faults, count_lies

for module in ("ownership_rules", "accounting_rules", "host_rules"):
    importlib.import_module(module)  # It registers its rules.

# Each rule runs in a forked process, so that its mutation changes only that process's copy of record.
record: Record


def describe_value(value: object) -> str:
    if isinstance(value, dict) and value.get("kind") == "call":
        value = {name: value.get(name) for name in ("wallet", "daemon", "start", "end", "request", "code", "result")}
    return json.dumps(value, default=str)[:900]


def run_rule(name: str, is_mutated: bool) -> tuple[int, int, list[str]]:
    """Returns the number of cases, the number of violations, and the messages of the first ones."""
    rule, mutation = RULES[name]
    if is_mutated:
        try:
            mutation(record)
        except (StopIteration, IndexError):
            return 0, 0, []  # The record has nothing to mutate.
    case_count, violations = 0, []
    for case in rule(record):
        case_count += 1
        if not case[0]:
            violations.append(case[1:])
    return case_count, len(violations), ["\n      ".join(map(describe_value, case[:4])) for case in violations[:3]]


def print_counts(title: str, counts: Counter[str]) -> None:
    print(f"{title}: {counts.total()} ({', '.join(f'{name} {count}' for name, count in sorted(counts.items()))})")


def main() -> int:
    global record
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--mutate", action="store_true", help="also require each rule to reject a mutated record")
    arguments = parser.parse_args()
    gc.disable()
    record = Record(arguments.output_directory)
    print("seed:", record.entries["setup"][0]["seed"])
    print_counts("calls", Counter(call["request"]["kind"] for call in record.entries["call"]))
    print_counts("codes", Counter(call["code"] for call in record.entries["call"]))
    print_counts("confirmed faults", count_confirmed_faults(record))
    print_counts("lies", count_lies(record))

    tasks = [(name, is_mutated) for name in RULES for is_mutated in {False, arguments.mutate}]
    with multiprocessing.get_context("fork").Pool(min(len(os.sched_getaffinity(0)), 8), maxtasksperchild=1) as pool:
        results = dict(zip(tasks, pool.starmap(run_rule, tasks, chunksize=1), strict=True))
    failure_count = 0
    for name in RULES:
        case_count, violation_count, messages = results[name, False]
        status = "ok"
        if violation_count:
            status = f"{violation_count} VIOLATIONS"
        elif arguments.mutate and results[name, True][1] == 0:
            status = "MUTATION NOT REJECTED"
        failure_count += status != "ok"
        print(f"{name:50} {case_count:7} cases  {status}")
        for message in messages:
            print("    -", message)
    print(f"{len(RULES)} rules, {failure_count} failed")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
