#!/usr/bin/env python3
"""Times the routes of a host with 30 and with 100,000 wallets, on a temporary local fleet. It needs Linux.

    LODESTONE_BINARY=bin/lodestone benchmarks/http_api/time_host.py

The output is a Markdown table. Times are milliseconds, as in time_routes.py.
"""

import collections
import concurrent.futures
import contextlib
import json
import os
import pathlib
import sys
import tempfile
import time
import uuid
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).parents[2] / "internal/walletapi/testdata"))
from client import Daemon, create_wallet, run_lodestone
from time_routes import RUN_COUNT, format_durations

WALLET_COUNTS = 30, 100_000
CLIENT_COUNT = 16


def call(daemon: Daemon, path: str, body: object = None) -> dict[str, Any]:
    method, encoded = ("GET", None) if body is None else ("POST", json.dumps(body))
    with daemon.open_response(method, path, encoded, {"Idempotency-Key": str(uuid.uuid4())}) as response:
        content = response.read()
    assert response.status == 200, (path, content[:300])
    return json.loads(content) if content.startswith(b"{") else {}


def measure_host(directory: str, fleet: str, payer: Daemon, wallet_count: int) -> dict[str, str]:
    """Returns the cell of each row."""
    durations: dict[str, list[float]] = collections.defaultdict(list)

    def time_call(label: str, daemon: Daemon, path: str, body: object = None) -> dict[str, Any]:
        start_time = time.perf_counter()
        result = call(daemon, path, body)
        durations[label].append((time.perf_counter() - start_time) * 1000)
        return result

    run_lodestone("wallet", "init", "--hosted", "--dir", directory, "--fleet", f"{fleet}/fleet.toml")
    host = Daemon(directory)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(host.kill)
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as pool:
            list(pool.map(lambda index: call(host, "/v1/wallets", {"id": f"user-{index}"}), range(wallet_count)))
        for index in range(RUN_COUNT):
            host.kill()
            start_time = time.perf_counter()
            host.start()
            call(host, "/healthz")
            durations["Start of the daemon"].append((time.perf_counter() - start_time) * 1000)
            time_call("Create a wallet", host, "/v1/wallets", {"id": f"new-{index}"})
            wallet = host.select_wallet(f"new-{index}", time_call("Replace a token", host, f"/v1/wallets/new-{index}/token", {})["token"])
            time_call("Wallets, a page", host, "/v1/wallets?after=user-1")
            time_call("Balance", wallet, "/v1/balance")
            time_call("Receive 1 coin", wallet, "/v1/receive", {"payment": call(payer, "/v1/send", {"count": 1})["payment"]})
            time_call("Send 1 coin", wallet, "/v1/send", {"count": 1})
            time_call("Backup of all wallets", host.select_backup_token(), "/v1/backup", {})
        peak = next(line for line in pathlib.Path(f"/proc/{host.process.pid}/status").read_text().splitlines() if line.startswith("VmHWM"))
        return {label: format_durations(values) for label, values in durations.items()} | {
            "Peak resident MB in the last run": f"{int(peak.split()[1]) * 1024 / 1e6:,.0f}",
            "Open descriptors": str(len(os.listdir(f"/proc/{host.process.pid}/fd"))),
        }


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        fleet = f"{directory}/fleet"
        cleanup.callback(run_lodestone, "fleet", "down", "--dir", fleet)
        run_lodestone("fleet", "up", "--dir", fleet)
        create_wallet(f"{directory}/payer", fleet, RUN_COUNT * len(WALLET_COUNTS))
        payer = Daemon(f"{directory}/payer")
        cleanup.callback(payer.kill)
        columns = [measure_host(f"{directory}/host-{count}", fleet, payer, count) for count in WALLET_COUNTS]
    print("| On a host | " + " | ".join(f"{count:,} wallets" for count in WALLET_COUNTS) + " |\n|---|--:|--:|")
    for label in columns[0]:
        print(f"| {label} | " + " | ".join(column[label] for column in columns) + " |")


if __name__ == "__main__":
    main()
