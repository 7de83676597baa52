#!/usr/bin/env python3
"""Prints a daemon's peak resident size after 12 concurrent receives of one payment of 100,000 coins. It needs Linux.

    LODESTONE_BINARY=bin/lodestone benchmarks/http_api/measure_memory.py
"""

import concurrent.futures
import contextlib
import json
import pathlib
import sys
import tempfile
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).parents[2] / "internal/walletapi/testdata"))
from client import Daemon, create_wallet, run_lodestone

COIN_COUNT = 100_000
REQUEST_COUNT = 12


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
        fleet = f"{directory}/fleet"
        cleanup.callback(run_lodestone, "fleet", "down", "--dir", fleet)
        run_lodestone("fleet", "up", "--dir", fleet)
        create_wallet(f"{directory}/payer", fleet, COIN_COUNT)
        create_wallet(f"{directory}/payee", fleet, 0)
        body = json.dumps({"payment": run_lodestone("wallet", "send", COIN_COUNT, "--dir", f"{directory}/payer", "--yes")["payment"]}).encode()
        payee = Daemon(f"{directory}/payee")
        cleanup.callback(payee.kill)
        start_time = time.perf_counter()
        with concurrent.futures.ThreadPoolExecutor(REQUEST_COUNT) as pool:
            statuses = sorted(pool.map(lambda _: payee.post("/v1/receive", body)[0], range(REQUEST_COUNT)))
        assert statuses == [200] + [409] * (REQUEST_COUNT - 1), statuses
        peak = next(line for line in pathlib.Path(f"/proc/{payee.process.pid}/status").read_text().splitlines() if line.startswith("VmHWM"))
        print(f"{int(peak.split()[1]) * 1024 / 1e6:,.0f} MB at the peak, {time.perf_counter() - start_time:.1f} s")


if __name__ == "__main__":
    main()
