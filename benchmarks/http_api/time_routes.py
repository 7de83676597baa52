#!/usr/bin/env python3
"""Times each route of `lodestone wallet serve` on wallets of 30 and 100,000 coins, on a temporary local fleet.

    LODESTONE_BINARY=bin/lodestone benchmarks/http_api/time_routes.py

A time runs from the connect to the last byte of the response. The output is a Markdown table in milliseconds.
"""

import collections
import json
import pathlib
import shutil
import statistics
import sys
import tempfile
import time
import uuid
from typing import Any

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).parents[2] / "internal/walletapi/testdata"))
from client import Daemon, create_wallet, run_lodestone

COIN_COUNTS = 30, 100_000
RUN_COUNT = 5


def time_routes(payer: Daemon, payee: Daemon, coin_count: int, durations: dict[str, dict[int, list[float]]]) -> None:
    """Times each route once, and leaves payer with coin_count healthy coins again."""

    def call(label: str | None, daemon: Daemon, path: str, body: object = None, **expected: object) -> dict[str, Any]:
        method, encoded = ("GET", None) if body is None else ("POST", json.dumps(body))
        start_time = time.perf_counter()
        with daemon.open_response(method, path, encoded, {"Idempotency-Key": str(uuid.uuid4())}) as response:
            content = response.readline() if path == "/v1/events" else response.read()
        if label:
            durations[label][coin_count].append((time.perf_counter() - start_time) * 1000)
        assert response.status == 200, (label, content[:300])
        result = json.loads(content) if content.startswith(b"{") else {}
        assert all(result[field] == value for field, value in expected.items()), (label, content[:300])
        return result

    def wait_until_healthy(daemon: Daemon) -> None:
        while call(None, daemon, "/v1/repair", {})["unhealthy"]:
            pass

    wait_until_healthy(payer)
    call("Balance", payer, "/v1/balance", owned=coin_count)
    first_id = call("Coins, first page of 100 after all coins changed", payer, "/v1/coins")["coins"][0]["id"]
    call("Coins, another page", payer, f"/v1/coins?from={first_id + coin_count // 2}")
    call("Coins, a state without coins", payer, "/v1/coins?state=sent", coins=[])
    call("History, first page", payer, "/v1/history")
    mint_id = call(None, payer, "/v1/history?after=0&limit=1")["operations"][0]["id"]
    call("History, the operation that minted all", payer, f"/v1/history/{mint_id}", coin_count=coin_count)
    call("History, a page forward from a cursor", payer, f"/v1/history?after={mint_id}")
    call("Lookup by idempotency key", payer, "/v1/lookup?idempotency_key=mint", id=mint_id)
    call("Health", payer, "/healthz")
    call("Metrics", payer, "/metrics")
    call("Backup", payer.select_backup_token(), "/v1/backup", {})
    call("Events, first event", payer, "/v1/events")
    call("Description", payer, "/openapi.yaml")
    for scope, count, selection in ("1 coin", 1, {"coins": [first_id]}), ("all coins", coin_count, {}):
        call(f"Check {scope}", payer, "/v1/check", selection, healthy=count)
        call(f"Repair {scope}, none fractured", payer, "/v1/repair", selection, healthy=count)
        call(f"Rotate {scope}", payer, "/v1/rotate", selection, saved=count)
        wait_until_healthy(payer)
        sent = call(f"Send {scope}", payer, "/v1/send", {"count": count}, coin_count=count)
        call(f"Payment of {scope} again", payer, f"/v1/payments/{sent['id']}", payment=sent["payment"])
        call(f"Cancel {scope}", payer, "/v1/cancel", {"all": True}, saved=count)
        wait_until_healthy(payer)
        call(None, payee, "/v1/receive", {"payment": call(None, payer, "/v1/send", {"count": count})["payment"]}, saved=count)
        wait_until_healthy(payee)
        wait_until_healthy(payer)
        payment = {"payment": call(None, payee, "/v1/send", {"count": count})["payment"]}
        call(f"Preview {scope}", payer, "/v1/preview", payment, claimable=count)
        call(f"Receive {scope}", payer, f"/v1/receive?required_count={count}", payment, saved=count)
        wait_until_healthy(payer)


def time_commands(daemon: Daemon, coin_count: int, durations: dict[str, dict[int, list[float]]]) -> None:
    """Times each command once, from process start to exit. It restarts daemon."""

    def run(label: str, *arguments: object) -> None:
        start_time = time.perf_counter()
        run_lodestone("wallet", *arguments, "--dir", daemon.directory)
        durations[label][coin_count].append((time.perf_counter() - start_time) * 1000)

    with tempfile.TemporaryDirectory() as directory:
        run("Command `backup`, through the daemon", "backup", f"{directory}/backup")
        daemon.kill()
        run("Command `history --after 0`", "history", "--after", 0)
        run("Command `history --idempotency-key`", "history", "--idempotency-key", "mint")
        run_lodestone("wallet", "send", coin_count, "--out", f"{directory}/payment", "--dir", daemon.directory, "--yes")
        run("Command `preview` of all coins", "preview", f"{directory}/payment")
        run_lodestone("wallet", "cancel", "--all", "--dir", daemon.directory, "--yes")
    daemon.start()


def format_durations(durations: list[float]) -> str:
    return " / ".join(f"{value:,.0f}" if value >= 10 else f"{value:.1f}" for value in (statistics.median(durations), max(durations)))


def main() -> None:
    directory = tempfile.mkdtemp()
    fleet, daemons = f"{directory}/fleet", []
    durations: dict[str, dict[int, list[float]]] = collections.defaultdict(lambda: collections.defaultdict(list))
    try:
        run_lodestone("fleet", "up", "--dir", fleet)
        for coin_count in COIN_COUNTS:
            for name, count in ("payer", coin_count), ("payee", 0):
                create_wallet(f"{directory}/{name}-{coin_count}", fleet, count)
                daemons.append(Daemon(f"{directory}/{name}-{coin_count}"))
            for _ in range(RUN_COUNT):
                time_routes(daemons[-2], daemons[-1], coin_count, durations)
                time_commands(daemons[-2], coin_count, durations)
    finally:
        for daemon in daemons:
            daemon.kill()
        run_lodestone("fleet", "down", "--dir", fleet)
        shutil.rmtree(directory)
    print("| Request | " + " | ".join(f"{count:,} coins" for count in COIN_COUNTS) + " |\n|---|--:|--:|")
    for label, row in durations.items():
        print(f"| {label} | " + " | ".join(format_durations(row[count]) for count in COIN_COUNTS) + " |")


if __name__ == "__main__":
    main()
