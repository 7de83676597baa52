"""Tests real `wallet serve` processes against the running fleet in $LODESTONE_FLEET."""

import base64
import concurrent.futures
import contextlib
import hmac
import http.client
import http.server
import json
import os
import pathlib
import queue
import re
import resource
import shutil
import signal
import stat
import subprocess
import tempfile
import textwrap
import threading
import time
import unittest
import unittest.mock
import urllib.parse

from client import BINARY, TIMEOUT_SECONDS, Daemon, create_wallet, run_lodestone

FLEET = os.environ["LODESTONE_FLEET"]
MEBIBYTE = 1 << 20


@contextlib.contextmanager
def stop_servers(indexes):
    selection = ["--dir", FLEET, "--server", ",".join(map(str, indexes))]
    run_lodestone("fleet", "down", *selection)
    try:
        yield
    finally:
        run_lodestone("fleet", "up", "--dir", FLEET)


def wipe_server(index):
    with stop_servers([index]):
        shutil.rmtree(f"{FLEET}/server-{index:02}/data")


class ApiTest(unittest.TestCase):
    def create_directory(self):
        directory = tempfile.mkdtemp()
        self.addCleanup(shutil.rmtree, directory)
        return directory

    def start_daemon(self, coin_count=0, *arguments, fleet=FLEET):
        directory = self.create_directory() + "/wallet"
        create_wallet(directory, fleet, coin_count)
        daemon = Daemon(directory, *arguments)
        self.addCleanup(daemon.kill)
        return daemon

    def require_success(self, response):
        self.assertEqual(response[0], 200, response[1])
        return response[1]

    def require_error(self, response, status, code, message=""):
        self.assertEqual((response[0], response[1].get("code")), (status, code), response[1])
        self.assertIn(message, response[1]["error"])
        return response[1]

    def wait_until(self, condition):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            self.assertLess(time.monotonic(), deadline, "the condition is still false")
            time.sleep(0.02)

    def get_balance(self, daemon):
        return self.require_success(daemon.get("/v1/balance"))

    def get_metrics(self, daemon):
        text = self.require_success(daemon.request("GET", "/metrics", headers={"Authorization": f"Bearer {daemon.metrics_token}"}))
        return {name: float(value) for name, value in re.findall(r"^lodestone_wallet_(\S+) (\S+)$", text, re.MULTILINE)}

    def send_coins(self, daemon, count):
        return {"payment": self.require_success(daemon.post("/v1/send", {"count": count}))["payment"]}

    def test_payment_is_credited_once(self):
        payer, payee, rival = self.start_daemon(5), self.start_daemon(), self.start_daemon()
        sent = self.require_success(payer.post("/v1/send", {"count": 3}))
        payment = {"payment": sent["payment"]}
        self.assertEqual(self.require_success(payer.get(f"/v1/payments/{sent['id']}"))["payment"], sent["payment"])
        self.assertEqual(self.require_success(payee.post("/v1/receive", payment))["saved"], 3)
        self.assertEqual(self.require_error(payee.post("/v1/receive", payment), 409, "already_received")["result"]["saved"], 0)
        self.assertEqual(self.require_error(rival.post("/v1/receive", payment), 409, "spent")["result"]["taken"], 3)
        self.require_error(payer.post("/v1/cancel", {"payment_id": sent["id"]}), 409, "spent")
        self.assertEqual([self.get_balance(daemon)["owned"] for daemon in (payer, payee, rival)], [2, 3, 0])
        self.assertEqual(self.require_success(payer.get(f"/v1/history/{sent['id']}"))["taken"], 3)
        for daemon in payer, payee:
            log = daemon.log_path.read_text()
            self.assertIn('"status":200', log)
            self.assertNotIn(daemon.token, log)
            self.assertNotIn(sent["payment"][-40:], log)

    def test_overpayment_gets_change_and_a_part_gets_a_refund(self) -> None:
        fleet = self.create_directory()
        run_lodestone("fleet", "init", "--dir", fleet, "--unit", "USD", "--decimals", "2", "--denominations", "0.50")
        self.addCleanup(run_lodestone, "fleet", "down", "--dir", fleet)
        run_lodestone("fleet", "up", "--dir", fleet)
        payer, payee = self.start_daemon("2.10", fleet=fleet), self.start_daemon("0.10", fleet=fleet)
        refusal = self.require_error(payer.post("/v1/send", {"amount": 45}), 409, "no_exact_coins")
        sent = self.require_success(
            payer.post("/v1/send", {"amount": 45, "max_amount": refusal["lowest_amount"], "qr": True}))
        self.assertEqual((sent["amount"], sent["change_due"], sent["unit"]), (50, 5, {"name": "USD", "decimals": 2}))
        self.assertEqual(base64.b64decode(sent["qr_png"])[1:4], b"PNG")
        again = self.require_success(payer.get(f"/v1/payments/{sent['id']}?qr=true"))
        self.assertEqual(again["qr_png"], sent["qr_png"])
        payment = {"payment": sent["payment"]}
        self.require_error(payee.post("/v1/receive?amount=30", payment), 409, "no_change", "0.20 USD")
        result = self.require_success(payee.post("/v1/receive?amount=45", payment))
        self.assertEqual((result["saved"], result["kept"], result["change"]["amount"]), (50, 45, 5))
        self.require_success(payer.post("/v1/receive?required_count=5", {"payment": result["change"]["payment"]}))
        self.assertEqual(self.require_success(payee.get(f"/v1/history/{result['id']}"))["purpose"], "change")

        self.require_error(payer.post("/v1/send", {"amount": 6, "qr": True}), 413, "too_large")
        sent = self.require_success(payer.post("/v1/send", {"amount": 101}))
        smallest = self.require_success(payer.get(f"/v1/history/{sent['id']}"))["coins"][0]
        self.require_success(payer.post("/v1/cancel", {"coins": [smallest]}))
        response = payee.post("/v1/receive?all_or_nothing=true", {"payment": sent["payment"]})
        self.assertEqual(self.require_error(response, 409, "spent")["result"]["refund"]["amount"], 100)
        self.assertEqual(self.get_balance(payee)["owned"], 55)

    def test_cancel_voids_a_payment(self):
        payer, payee = self.start_daemon(4), self.start_daemon()
        payment = self.send_coins(payer, 3)
        first = self.require_success(payer.get("/v1/coins?state=sent"))["coins"][0]["id"]
        self.assertEqual(self.require_success(payer.post("/v1/cancel", {"coins": [first]}))["coins"], [{"id": first, "outcome": "saved"}])
        self.assertEqual(self.require_success(payer.post("/v1/cancel", {"all": True}))["saved"], 2)
        self.require_error(payee.post("/v1/receive", payment), 409, "spent")
        self.assertEqual(self.require_success(payer.post("/v1/rotate"))["saved"], 4)

    def test_idempotency_keys_survive_a_kill(self):
        payer, payee = self.start_daemon(10), self.start_daemon()
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            results = list(pool.map(lambda _: self.require_success(payer.post("/v1/send", {"count": 2}, "order-1")), range(8)))
        self.assertEqual(len({result["payment"] for result in results}), 1)
        self.assertEqual(sum(result.get("is_repeat", False) for result in results), 7)
        payment = {"payment": results[0]["payment"]}
        received = self.require_success(payee.post("/v1/receive", payment, "order-1"))
        token = payer.token
        for daemon in payer, payee:
            daemon.kill()
            daemon.start()
        self.assertEqual(payer.token, token)
        self.assertEqual(self.require_success(payer.post("/v1/send", {"count": 2}, "order-1")), {**results[0], "is_repeat": True})
        self.assertEqual(self.require_success(payee.post("/v1/receive", payment, "order-1")), {**received, "is_repeat": True})
        self.require_error(payer.post("/v1/send", {"count": 3}, "order-1"), 409, "idempotency_key_reused")
        self.require_error(payer.post("/v1/rotate", {}, "order-1"), 409, "idempotency_key_reused")
        for change in "send", "receive", "cancel", "rotate":
            self.require_error(payer.request("POST", f"/v1/{change}", {}), 400, "idempotency_key_required")
        self.assertEqual([self.get_balance(daemon)["owned"] for daemon in (payer, payee)], [8, 2])

    def test_pages_cover_everything_once(self):
        daemon = self.start_daemon(7)
        for _ in range(4):
            self.send_coins(daemon, 1)
        for path, field, cursor in ("/v1/coins", "coins", "from"), ("/v1/history", "operations", "before"):
            expected = [item["id"] for item in self.require_success(daemon.get(path))[field]]
            ids, page = [], self.require_success(daemon.get(f"{path}?limit=2"))
            while "next" in page:
                self.assertEqual(len(page[field]), 2)
                ids += [item["id"] for item in page[field]]
                page = self.require_success(daemon.get(f"{path}?limit=2&{cursor}={page['next']}"))
            ids += [item["id"] for item in page[field]]
            # A background repair may add newer operations between the two listings.
            self.assertGreaterEqual(len(expected), 5)
            self.assertEqual(ids[-len(expected):], expected)

    def test_history_reads_forward_and_adds_up(self):
        payer, payee = self.start_daemon(5), self.start_daemon()
        key = "order/17 a&b"
        sent = self.require_success(payer.post("/v1/send", {"count": 2}, key))
        lookup = "/v1/lookup?" + urllib.parse.urlencode({"idempotency_key": key})
        self.assertNotIn("claim_time", self.require_success(payer.get(lookup)))
        self.require_error(payee.get(lookup), 404, "not_found")
        self.require_success(payee.post("/v1/receive", {"payment": sent["payment"]}))
        self.wait_until(lambda: payer.post("/v1/check")[0] == 200 and self.get_balance(payer)["sent"] == 0)
        self.assertEqual(self.require_success(payer.get(lookup))["id"], sent["id"])
        self.assertIn("claim_time", self.require_success(payer.get(lookup)))
        operations, cursor = [], 0
        while page := self.require_success(payer.get(f"/v1/history?after={cursor}&limit=1"))["operations"]:
            operations, cursor = operations + page, page[-1]["id"]
        self.assertEqual([item["kind"] for item in operations if item["kind"] != "repair"], ["mint", "send"])
        self.assertEqual(sum(item["balance_change"] for item in operations), self.get_balance(payer)["owned"])
        for path in "/v1/lookup", f"/v1/history?after=0&before={cursor}":
            self.require_error(payer.get(path), 400, "invalid_request")

    def test_order_number_accepts_a_second_payment_after_a_spent_one(self):
        payer, shop = self.start_daemon(1), self.start_daemon()
        cancelled = self.send_coins(payer, 1)
        self.require_success(payer.post("/v1/cancel", {"all": True}))
        self.require_error(shop.post("/v1/receive", cancelled, "order-1"), 409, "spent")
        self.assertEqual(self.require_success(shop.post("/v1/receive", self.send_coins(payer, 1), "order-1"))["saved"], 1)
        self.assertEqual(self.require_success(shop.get("/v1/lookup?idempotency_key=order-1"))["saved"], 1)
        self.require_error(shop.post("/v1/receive", cancelled, "order-1"), 409, "idempotency_key_reused")

    def test_results_equal_those_of_the_cli(self):
        daemon = self.start_daemon(3)
        sent = self.require_success(daemon.post("/v1/send", {"count": 1}))
        self.wait_until(lambda: daemon.post("/v1/repair")[1]["healthy"] == 3)
        results = {"balance": daemon.get("/v1/balance"), "list": daemon.get("/v1/coins"), "check": daemon.post("/v1/check")}
        daemon.kill()
        for command, response in results.items():
            self.assertEqual(run_lodestone("wallet", command, "--dir", daemon.directory), self.require_success(response))
        self.assertEqual(run_lodestone("wallet", "resend", sent["id"], "--dir", daemon.directory), {**sent, "is_repeat": True})

    def test_saved_and_pasted_payments(self):
        payer, payee = self.start_daemon(3), self.start_daemon()
        texts = [" " + "\r\n".join(textwrap.wrap(self.send_coins(payer, 1)["payment"], 60)) + "\r\n" for _ in range(3)]
        bodies = [("text/plain", texts[0].encode("utf-16")), ("text/plain; charset=utf-8", texts[1].encode()),
                  ("application/json", json.dumps({"payment": texts[2]}).encode("utf-8-sig"))]
        for index, (media_type, body) in enumerate(bodies):
            self.require_success(payee.request("POST", "/v1/receive", body, {"Content-Type": media_type, "Idempotency-Key": str(index)}))
        self.assertEqual(self.get_balance(payee)["owned"], 3)
        self.require_error(payee.post("/v1/receive", {"payment": texts[0][:200]}), 400, "malformed_payment", "truncated")
        self.require_error(payee.post("/v1/receive", texts[0].encode()), 400, "invalid_request", "text/plain")
        other_fleet = self.create_directory()
        run_lodestone("fleet", "init", "--dir", other_fleet)
        self.require_error(self.start_daemon(fleet=other_fleet).post("/v1/receive", {"payment": texts[0]}), 400, "other_fleet")

    def test_invalid_requests_change_nothing(self):
        daemon = self.start_daemon(2)
        for body, message in [
            ({}, "count is 0"), ({"count": -1}, "count is -1"), ({"count": "1"}, '"count"'), ({"count": 1.5}, '"count"'),
            ({"price": 1}, '"price"'), ({"count": 1, "coins": [1]}, "both"), ({"coins": []}, "empty"), ({"coins": [None]}, "null"),
            ({"coins": [1 << 32]}, '"coins"'), ([1], "expected an object"), (b'{"count": 1', "JSON"), (b'{"count": 1} {}', "after top-level value"),
        ]:
            self.require_error(daemon.post("/v1/send", body), 400, "invalid_request", message)
        for path in "coins?limit=0", "coins?limit=10001", "coins?from=-1", "coins?state=lost", "coins?page=2", "coins?limit=1&limit=2", "coins?from=%zz", "history/x":
            self.require_error(daemon.get(f"/v1/{path}"), 400, "invalid_request")
        for path in "/v1/history/999", "/v1/payments/999", "/v1/mint":
            self.require_error(daemon.get(path), 404, "not_found")
        unknown = daemon.get(f"/v1/history?after={2**53 - 1}")
        self.require_error(unknown, 404, "unknown_cursor")
        self.assertEqual(unknown[1]["cursor"]["resume_after"], 0)
        self.require_error(daemon.post("/v1/rotate", {"coins": []}), 400, "invalid_request")
        self.require_error(daemon.post("/v1/cancel", {}), 400, "invalid_request")
        self.require_error(daemon.post("/v1/rotate?timeout_ms=0"), 400, "invalid_request")
        self.require_error(daemon.post("/v1/send", {"count": 1}, "k" * 256), 400, "invalid_request")
        self.require_error(daemon.post("/v1/send", {"count": 3}), 409, "insufficient_coins")
        self.require_error(daemon.post("/v1/send", {"coins": [4_000_000_000]}), 409, "not_owned")
        self.require_error(daemon.post("/v1/send", {"count": 100_001}), 413, "too_large")
        self.require_error(daemon.get("/v1/send"), 405, "method_not_allowed")
        self.assertEqual([(coin["state"], coin["generation"]) for coin in daemon.get("/v1/coins")[1]["coins"]], [("owned", 1)] * 2)

    def test_body_limits(self):
        daemon = self.start_daemon()
        self.require_success(daemon.post("/v1/check", b" " * (2 * MEBIBYTE)))
        # No body follows these headers, so a daemon that waits for it times out.
        for path, limit in ("/v1/check", 2 * MEBIBYTE), ("/v1/receive", 64 * MEBIBYTE):
            self.require_error(daemon.request("POST", path, headers={"Content-Length": str(limit + 1), "Idempotency-Key": "k"}), 413, "too_large")
        with daemon.open_response("POST", "/v1/check", iter([b" " * (2 * MEBIBYTE + 1)])) as response:
            self.assertEqual(response.status, 413)

    def test_large_bodies_wait_for_memory(self):
        payer, payee = self.start_daemon(1), self.start_daemon()
        headers = {"Content-Length": str(64 * MEBIBYTE), "Authorization": f"Bearer {payee.token}"}
        with contextlib.ExitStack() as connections:
            for _ in range(3):
                connection = connections.enter_context(contextlib.closing(http.client.HTTPConnection(payee.address)))
                connection.request("POST", "/v1/preview", b" " * (65 << 10), headers)
            self.wait_until(lambda: (metrics := self.get_metrics(payee))["queued_requests"] == 1 and metrics["reserved_bytes"] == 128 * MEBIBYTE)
            self.require_success(payee.post("/v1/receive", self.send_coins(payer, 1)))
        self.wait_until(lambda: (metrics := self.get_metrics(payee))["queued_requests"] == metrics["reserved_bytes"] == 0)

    def test_monitoring(self):
        daemon = self.start_daemon(3)
        self.send_coins(daemon, 1)
        self.require_error(daemon.post("/v1/send", {"count": 3}), 409, "insufficient_coins")
        self.assertEqual(daemon.request("GET", "/healthz", headers={"Authorization": None, "Host": "10.0.0.7"}), (200, {"status": "ok"}))
        self.require_success(daemon.request("GET", "/readyz", headers={"Authorization": None}))
        with daemon.open_response("HEAD", "/healthz") as response:
            self.assertEqual(response.status, 200)
        metrics = self.get_metrics(daemon)
        expected = {'coins{state="owned"}': 2, 'coins{state="sent"}': 1, 'requests_total{code="ok",route="/v1/send"}': 1,
                    'requests_total{code="insufficient_coins",route="/v1/send"}': 1, "open_gaps": 0}
        self.assertEqual({name: metrics[name] for name in expected}, expected)
        self.require_error(daemon.request("GET", "/metrics", headers={"Authorization": None}), 401, "unauthorized")
        self.require_error(daemon.request("GET", "/v1/balance", headers={"Authorization": f"Bearer {daemon.metrics_token}"}), 401, "unauthorized")

    def test_preview_and_required_count(self):
        payer, payee = self.start_daemon(2), self.start_daemon()
        payment = self.send_coins(payer, 2)
        for route in "preview", "receive":
            self.require_error(payee.post(f"/v1/{route}?required_count=3", payment, "order-1"), 409, "wrong_amount", "is 2, expected 3")
            self.require_error(payee.post(f"/v1/{route}?required_count=0", payment), 400, "invalid_request")
        self.assertEqual(self.require_success(payee.post("/v1/preview", payment))["claimable"], 2)
        self.assertEqual(self.require_success(payee.post("/v1/receive?required_count=2", payment, "order-1"))["saved"], 2)
        self.assertEqual(self.require_success(payee.post("/v1/preview", payment))["already_received"], 2)

    def restore_backup(self, text, *arguments):
        directory = pathlib.Path(self.create_directory())
        (directory / "backup").write_text(text)
        return run_lodestone("wallet", "restore", directory / "backup", "--dir", directory / "wallet", *arguments)

    def require_exit_code(self, exit_code, *arguments):
        process = subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
        self.assertEqual(process.returncode, exit_code, process.stderr)

    def test_backup_while_the_daemon_runs(self):
        daemon, directory = self.start_daemon(3), pathlib.Path(self.create_directory())
        self.send_coins(daemon, 1)
        self.assertFalse(run_lodestone("wallet", "backup", directory / "running", "--dir", daemon.directory)["encrypted"])
        for body in None, {"seed_only": True}, {"passphrase": "known to the caller"}:
            self.require_error(daemon.post("/v1/backup", body), 401, "unauthorized", "--backup-token-file")
        backup_client = daemon.select_backup_token()
        self.require_error(backup_client.post("/v1/send", {"count": 1}), 401, "unauthorized")
        texts = [(directory / "running").read_text(), self.require_success(backup_client.post("/v1/backup"))]
        self.assertLess(len(self.require_success(backup_client.post("/v1/backup", {"seed_only": True}))), 200)
        daemon.kill()  # It leaves its control socket.
        run_lodestone("wallet", "backup", directory / "stopped", "--dir", daemon.directory)
        daemon.start()
        run_lodestone("wallet", "backup", directory / "restarted", "--dir", daemon.directory)
        for text in texts:
            balance = self.restore_backup(text)["balance"]
            self.assertEqual((balance["owned"], balance["sent"]), (2, 1))

    def test_backup_of_an_encrypted_wallet_is_encrypted(self):
        directory = pathlib.Path(self.create_directory())
        for name in "correct", "wrong":
            (directory / name).write_text(name)
        correct = "--passphrase-file", directory / "correct"
        run_lodestone("wallet", "init", "--dir", directory / "wallet", "--fleet", f"{FLEET}/fleet.toml", *correct)
        daemon = Daemon(directory / "wallet", *correct)
        self.addCleanup(daemon.kill)
        self.require_error(daemon.post("/v1/backup", {"passphrase": "correct"}), 400, "invalid_request")
        self.require_exit_code(9, "wallet", "backup", directory / "command", "--dir", daemon.directory, "--passphrase-file", directory / "wrong")
        self.assertTrue(run_lodestone("wallet", "backup", directory / "command", "--dir", daemon.directory)["encrypted"])
        (directory / "route").write_text(self.require_success(daemon.post("/v1/backup")))
        for name in "command", "route":
            self.require_exit_code(9, "wallet", "restore", directory / name, "--dir", directory / f"{name}-restored")
        self.restore_backup((directory / "route").read_text(), *correct)

    def test_replaced_fleet_file_is_followed(self):
        payer, payee = self.start_daemon(1), self.start_daemon()
        payment, path = self.send_coins(payer, 1), pathlib.Path(payee.directory, "fleet.toml")
        payee.kill()
        correct = path.read_text()
        # Another server's address would work, since servers relay. They listen only on 127.0.0.1.
        path.write_text(correct.replace("127.0.0.1:", "127.0.0.2:"))
        payee.start()
        self.assertEqual(self.require_success(payee.post("/v1/preview?timeout_ms=300", payment))["no_quorum"], 1)
        path.write_text(correct)
        self.require_success(payee.post("/v1/receive?timeout_ms=100000", payment))
        self.wait_until(lambda: '"msg":"fleet file reloaded"' in payee.log_path.read_text())

    def start_host(self, *wallet_ids, arguments=()):
        directory = self.create_directory() + "/host"
        run_lodestone("wallet", "init", "--hosted", "--dir", directory, "--fleet", f"{FLEET}/fleet.toml")
        host = Daemon(directory, *arguments)
        self.addCleanup(host.kill)
        return host, *(host.select_wallet(name, self.require_success(host.post("/v1/wallets", {"id": name}))["token"]) for name in wallet_ids)

    def test_hosted_wallets_pay_each_other_and_survive_a_kill(self):
        (host, alice, bob), payer = self.start_host("alice", "bob"), self.start_daemon(5)
        self.require_success(alice.post("/v1/receive", self.send_coins(payer, 5), "order-1"))
        payment = self.send_coins(alice, 2)
        received = self.require_success(bob.post("/v1/receive", payment, "order-1"))
        self.require_error(bob.get(f"/v1/history/{alice.get('/v1/lookup?idempotency_key=order-1')[1]['id']}"), 404, "not_found")
        self.assertEqual(self.get_metrics(host)["hosted_wallets"], 2)
        self.assertIn("suspect_coins", self.get_metrics(host))
        host.kill()
        host.start()
        alice, bob = host.select_wallet("alice", alice.token), host.select_wallet("bob", bob.token)
        self.assertEqual(self.require_success(bob.post("/v1/receive", payment, "order-1")), {**received, "is_repeat": True})
        self.assertEqual([self.get_balance(wallet)["owned"] for wallet in (alice, bob)], [3, 2])
        self.wait_until(lambda: bob.post("/v1/repair")[1]["healthy"] == 2)
        events = bob.read_events()
        wipe_server(7)
        self.assertTrue(any(event["kind"] == "repair" and 7 in event["servers"] for event in events))
        self.require_error(host.post("/v1/backup"), 401, "unauthorized")
        self.require_error(host.post("/wallets/bob/v1/backup"), 404, "not_found")

    def test_host_is_restored_from_a_backup_of_the_running_daemon(self):
        (host, alice), payer, directory = self.start_host("alice"), self.start_daemon(3), self.create_directory()
        run_lodestone("wallet", "backup", f"{directory}/backup", "--dir", host.directory)
        bob = host.select_wallet("bob", self.require_success(host.post("/v1/wallets", {"id": "bob"}))["token"])
        for wallet, count in (alice, 1), (bob, 2):
            self.require_success(wallet.post("/v1/receive", self.send_coins(payer, count)))
        host.kill()
        self.assertEqual(run_lodestone("wallet", "restore", "--hosted", f"{directory}/backup", "--dir", f"{directory}/host")["wallet_count"], 1)
        shutil.copy(f"{host.directory}/tokens.db", f"{directory}/host")
        host = Daemon(f"{directory}/host")
        self.addCleanup(host.kill)
        alice = host.select_wallet("alice", alice.token)
        self.wait_until(lambda: not self.get_balance(alice).get("restore_unfinished"))
        bob = host.select_wallet("bob", bob.token)
        for _ in range(2):
            self.assertEqual(self.require_success(host.post("/v1/wallets", {"id": "bob", "recover": True})), {"id": "bob"})
        carol = host.select_wallet("carol", self.require_success(host.post("/v1/wallets", {"id": "carol", "recover": True}))["token"])
        self.assertEqual(self.get_balance(carol)["owned"], 0)
        self.assertEqual([self.get_balance(wallet)["owned"] for wallet in (alice, bob)], [1, 2])

        restore_id = self.require_success(host.get("/v1/host/gap"))["restore_id"]
        gap = {"restore_id": restore_id, "is_open": True, "cause": "restore"}
        self.assertEqual(self.require_success(bob.get("/v1/gap")), gap)
        self.require_error(bob.post("/v1/send", {"count": 1}), 409, "outcome_unknown")
        # The current ID passes the check of the key, and the restored coins then refuse the send.
        for named, status, code in ("0" * 16, 409, "outcome_unknown"), ("17", 400, "invalid_request"), (restore_id, 409, "restored_coins"):
            headers = {"Idempotency-Key": "new", "Restore-Id": named}
            self.require_error(bob.request("POST", "/v1/send", {"count": 1}, headers), status, code)
        self.require_error(alice.post("/v1/gap/acknowledge", {"restore_id": "0" * 16}), 409, "other_gap")
        self.require_error(alice.post("/v1/gap/acknowledge", {"restore_id": "17"}), 400, "invalid_request")
        self.assertFalse(self.require_success(alice.post("/v1/gap/acknowledge", {"restore_id": restore_id}))["is_open"])
        self.assertEqual(self.require_success(host.get("/v1/host/gap"))["open_count"], 2)
        self.assertEqual(self.get_metrics(host)["open_gaps"], 2)
        self.require_success(host.post("/v1/host/gap/resume-tokens", {"restore_id": restore_id}))
        closed = self.require_success(host.post("/v1/host/gap/acknowledge", {"restore_id": restore_id}))
        self.assertEqual(closed, gap | {"is_open": False, "open_count": 0})
        self.require_error(alice.post("/v1/send", {"count": 1}), 409, "restored_coins", "POST /v1/rotate")
        self.assertEqual(self.require_success(alice.post("/v1/rotate", {}))["saved"], 0)
        self.assertEqual(self.require_success(alice.post("/v1/rotate", {"restored": True}))["saved"], 1)
        self.require_error(host.post("/v1/host/rotate", {}), 400, "invalid_request")
        rotation = self.require_success(host.post("/v1/host/rotate", {"restored": True}))
        self.assertEqual(rotation, {"wallet_count": 1, "saved": 2, "taken": 0, "pending": 0})
        self.require_success(alice.post("/v1/receive", self.send_coins(bob, 2)))

    def test_wallet_token_opens_only_its_own_routes(self):
        host, alice, bob = self.start_host("alice", "alice2")
        description = self.require_success(alice.get("/openapi.yaml"))
        routes = re.findall(r"^  (/\S+):\n(?:    [ds].*\n)*    (get|post):", description, re.MULTILINE)
        self.assertGreater(len(routes), 15)
        for path, method in routes:
            for prefix in "", "/wallets/alice2", "/wallets/missing", "/wallets/alice%2F..%2Falice2":
                url = prefix + path.replace("{id}", "1").replace("{wallet}", "alice")
                if url not in ("/healthz", "/readyz"):
                    self.require_error(host.request(method.upper(), url, headers={"Authorization": f"Bearer {alice.token}"}), 401, "unauthorized")
        self.require_error(host.request("POST", "/v1/wallets", {"id": "x"}, {"Authorization": f"Bearer {alice.token}"}), 401, "unauthorized")
        self.require_error(alice.post("/v1/backup"), 401, "unauthorized")
        self.require_success(host.select_wallet("alice2", host.token).get("/v1/balance"))
        for path in host.log_path, *pathlib.Path(host.directory).rglob("*"):
            if path.is_file():
                self.assertFalse(any(wallet.token.encode() in path.read_bytes() for wallet in (alice, bob)), path)

    def test_large_requests_of_one_tenant_wait_only_for_each_other(self) -> None:
        with unittest.mock.patch.dict(os.environ, GOMEMLIMIT="18MiB"):  # A tenant's share is then 256 KiB.
            host, alice, bob = self.start_host("alice", "bob")
        payer = self.start_daemon(900)
        for wallet in alice, bob:
            self.require_success(wallet.post("/v1/receive", self.send_coins(payer, 450)))
        self.require_error(alice.post("/v1/send", {"count": 500}), 413, "too_large", "memory limit")
        coin_ids = [coin["id"] for coin in self.require_success(alice.get("/v1/coins?limit=450"))["coins"]]
        with concurrent.futures.ThreadPoolExecutor(8) as pool, stop_servers(range(13)):
            # Without a quorum, a rotation and its repeats keep their memory until the servers return. Each takes the whole share.
            for _ in range(8):
                pool.submit(alice.post, "/v1/rotate?timeout_ms=100000", {"coins": coin_ids}, "rotation")
            self.wait_until(lambda: self.get_metrics(host)["queued_requests"] == 7)
            self.assertEqual(self.require_success(bob.post("/v1/check?timeout_ms=300"))["no_quorum"], 450)
            self.assertEqual(self.get_metrics(host)["queued_requests"], 7)

    def test_daemon_survives_sighup_and_replaces_a_deleted_token(self) -> None:
        daemon = self.start_daemon()
        path = pathlib.Path(daemon.directory, "api.token")
        path.unlink()
        daemon.process.send_signal(signal.SIGHUP)
        self.wait_until(lambda: daemon.get("/v1/balance")[0] == 401)
        daemon.token = path.read_text().strip()
        self.require_success(daemon.get("/v1/balance"))

    def test_new_token_ends_the_previous_one(self):
        (host, alice, bob), payer = self.start_host("alice", "bob"), self.start_daemon(1)
        events = alice.read_events()
        next(events)
        renewed = host.select_wallet("alice", self.require_success(host.post("/v1/wallets/alice/token"))["token"])
        self.require_error(alice.get("/v1/balance"), 401, "unauthorized")
        self.require_success(bob.get("/v1/balance"))
        self.require_success(renewed.post("/v1/receive", self.send_coins(payer, 1)))
        self.assertEqual(list(events), [])

    def test_only_an_empty_account_is_closed_by_default(self) -> None:
        host, alice, bob = self.start_host("alice", "bob")
        self.require_success(alice.post("/v1/receive", self.send_coins(self.start_daemon(2), 2)))
        self.require_error(host.request("GET", "/v1/host/balance", headers={"Authorization": f"Bearer {alice.token}"}), 401, "unauthorized")
        self.require_error(host.post("/v1/wallets/alice/close"), 409, "account_not_empty")
        self.require_error(host.post("/v1/wallets/carol/close"), 404, "not_found")
        for _ in range(2):
            self.require_success(host.post("/v1/wallets/bob/close"))
        self.require_error(bob.get("/v1/balance"), 410, "account_closed")
        self.require_error(host.post("/v1/wallets", {"id": "bob"}), 410, "account_closed")
        balance = self.require_success(host.get("/v1/host/balance"))
        self.assertEqual((balance["owned"], balance["wallet_count"]), (2, 1))
        self.require_success(host.post("/v1/wallets/alice/close", {"allow_coins": True}))

    def test_closed_account_leaves_as_payments_and_a_history(self) -> None:
        (host, alice), phone = self.start_host("alice"), self.start_daemon(3)
        self.require_success(alice.post("/v1/receive", self.send_coins(phone, 3)))
        self.require_success(host.post("/v1/wallets/alice/close", {"allow_coins": True}))
        closed = host.select_wallet("alice", host.token)
        closed.prefix = "/closed-accounts/alice"
        first = self.require_success(closed.post("/v1/send", {"count": 2}, "payout-1"))
        self.require_error(alice.post("/v1/send", {"count": 2}, "payout-1"), 409, "outcome_unknown")
        self.require_error(alice.post("/v1/send", {"count": 1}, "payout-2"), 410, "account_closed")
        self.assertEqual(self.require_success(closed.post("/v1/send", {"count": 2}, "payout-1")), {**first, "is_repeat": True})
        second = self.require_success(closed.post("/v1/send", {"count": 1}, "payout-2"))
        for sent in first, second:
            self.require_success(phone.post("/v1/receive", {"payment": sent["payment"]}))
        self.assertEqual(self.get_balance(phone)["owned"], 3)
        operations = self.require_success(closed.get("/v1/history"))["operations"]
        self.assertEqual([item["kind"] for item in operations if item["kind"] != "repair"], ["send", "send", "receive"])

    def test_administrator_mints_and_accounts_transfer(self) -> None:
        key_path = f"{FLEET}/mint-key.toml"
        host, alice, bob = self.start_host("alice", "bob", arguments=("--mint-key", key_path))
        minted = self.require_success(host.post("/v1/wallets/alice/mint", {"amount": 5}, "float"))
        self.assertEqual(self.require_success(host.post("/v1/wallets/alice/mint", {"amount": 5}, "float")), {**minted, "is_repeat": True})
        self.require_error(host.post("/v1/wallets/alice/mint", {"amount": 5, "key": "AAAA"}), 400, "invalid_request", "--mint-key")
        self.require_error(host.post("/v1/wallets/carol/mint", {"amount": 5}), 404, "not_found")
        self.require_error(self.start_host("alice")[0].post("/v1/wallets/alice/mint", {"amount": 5}), 400, "invalid_request", "no mint key")
        moved = self.require_success(alice.post("/v1/transfer", {"to": "bob", "amount": 3}, "invoice"))
        self.assertEqual(self.require_success(bob.get(f"/v1/history/{moved['receive_id']}"))["peer"], "alice")
        self.require_error(alice.get(f"/v1/payments/{moved['id']}"), 404, "not_found")
        for body, status, code in [
            ({"to": "carol", "amount": 1}, 404, "not_found"),
            ({"to": "bob", "amount": 3}, 409, "insufficient_coins"),
            ({"to": "bob", "amount": -1}, 400, "invalid_request"),
            ({"amount": 1}, 400, "invalid_request"),
        ]:
            self.require_error(alice.post("/v1/transfer", body), status, code)
        common = "--dir", host.directory, "--yes", "--idempotency-key"
        self.assertEqual(run_lodestone("wallet", "transfer", 3, "--from", "alice", "--to", "bob", *common, "invoice"), {**moved, "is_repeat": True})
        self.assertEqual(run_lodestone("mint", 4, "--account", "bob", "--key", key_path, *common, "float")["saved"], 4)
        with self.assertRaises(subprocess.CalledProcessError) as failure:
            run_lodestone("wallet", "transfer", 3, "--from", "alice", "--to", "bob", *common, "too-much")
        self.assertEqual(failure.exception.returncode, 10)
        self.assertEqual([(self.get_balance(wallet)["owned"], self.get_balance(wallet)["sent"]) for wallet in (alice, bob)], [(2, 0), (7, 0)])

    def test_event_log_is_followed_by_long_polling(self) -> None:
        host, alice = self.start_host("alice")
        start = self.require_success(host.get("/v1/event-log?after=latest"))["next"]
        payment = self.send_coins(self.start_daemon(2), 2)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(self.wait_for_event, host, start, "receive.finished")
            self.require_success(alice.post("/v1/receive", payment, "order-1"))
            event = waiting.result()
        self.assertEqual((event["wallet"], event["operation"]), ("alice", alice.get("/v1/lookup?idempotency_key=order-1")[1]))
        self.assertIn(event, run_lodestone("wallet", "events", "--dir", host.directory, "--after", start)["events"])
        self.require_error(host.get("/v1/event-log?after=1-0000000000000000"), 404, "unknown_cursor")
        for query in "after=1", "after=", "limit=0", "wait_ms=60001":
            self.require_error(host.get(f"/v1/event-log?{query}"), 400, "invalid_request")

    def wait_for_event(self, daemon: Daemon, cursor: str, event_type: str) -> dict:
        while True:
            page = self.require_success(daemon.get(f"/v1/event-log?after={cursor}&limit=1&wait_ms=60000"))
            (event,), cursor = page["events"], page["next"]
            if event["type"] == event_type:
                return event

    def test_webhook_is_signed_and_repeated_after_a_kill(self) -> None:
        requests: queue.Queue = queue.Queue()
        is_accepting = threading.Event()

        class Receiver(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                status = 204 if is_accepting.is_set() else 503
                requests.put((status, self.headers, self.rfile.read(int(self.headers["Content-Length"]))))
                self.send_response(status)
                self.end_headers()

        receiver = http.server.HTTPServer(("127.0.0.1", 0), Receiver)
        threading.Thread(target=receiver.serve_forever, daemon=True).start()
        self.addCleanup(receiver.server_close)
        self.addCleanup(receiver.shutdown)
        secret_path = pathlib.Path(self.create_directory(), "webhook.secret")
        url = f"http://127.0.0.1:{receiver.server_port}/hook?code=hidden"
        daemon = self.start_daemon(2, "--webhook-url", url, "--webhook-secret-file", secret_path)
        _, first_headers, first_body = requests.get(timeout=TIMEOUT_SECONDS)
        self.send_coins(daemon, 1)
        self.wait_until(lambda: self.get_metrics(daemon)['webhook_attempts_total{result="failed"}'] > 1)
        self.assertGreater(self.get_metrics(daemon)["undelivered_events"], 1)
        daemon.kill()
        is_accepting.set()
        daemon.start()
        self.wait_until(lambda: self.get_metrics(daemon)["undelivered_events"] == 0)
        accepted = [(headers, body) for status, headers, body in list(requests.queue) if status == 204]
        self.assertEqual((accepted[0][0]["webhook-id"], accepted[0][1]), (first_headers["webhook-id"], first_body))
        secret = secret_path.read_text().strip().removeprefix("whsec_")
        for headers, body in accepted:
            content = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.".encode() + body
            self.assertEqual(headers["webhook-signature"], "v1," + base64.b64encode(hmac.digest(base64.b64decode(secret), content, "sha256")).decode())
        events = [event for _, body in accepted for event in json.loads(body)["data"]["events"]]
        self.assertEqual(events, self.require_success(daemon.get(f"/v1/event-log?limit={len(events)}"))["events"])
        self.assertIn("send.created", [event["type"] for event in events])
        self.assertNotRegex(daemon.log_path.read_text(), f"hidden|{re.escape(secret)}")

    def test_host_administration(self):
        host, *_ = self.start_host("c", "a", "b")
        self.assertEqual(self.require_success(host.get("/v1/wallets?limit=2")), {"wallets": ["a", "b"], "next": "b"})
        self.assertEqual(self.require_success(host.get("/v1/wallets?limit=1&after=b")), {"wallets": ["c"]})
        self.require_error(host.post("/v1/wallets", {"id": "a"}), 409, "wallet_exists")
        for wallet_id in "", "..", "a/b", "é", "a" * 65:
            self.require_error(host.post("/v1/wallets", {"id": wallet_id}), 400, "invalid_request")
        for path in "/v1/wallets/d/token", "/wallets/d/v1/check", "/v1/check":
            self.require_error(host.post(path), 404, "not_found")
        self.require_error(host.request("DELETE", "/v1/wallets"), 405, "method_not_allowed", "GET or POST")

    def test_access_control(self):
        daemon = self.start_daemon(0, "--allow-host", "wallet.test")
        self.assertEqual(stat.S_IMODE(os.stat(f"{daemon.directory}/api.token").st_mode), 0o600)
        for header in None, "Bearer", "Bearer " + daemon.token[:-1], "Bearer " + daemon.token + "A", "Basic " + daemon.token:
            for path in "/v1/balance", "/v1/events", "/v1/unknown":
                self.require_error(daemon.request("GET", path, headers={"Authorization": header}), 401, "unauthorized")
        for host in "other.test", "localhost.other.test:80", "127.0.0.1.other.test":
            self.require_error(daemon.request("GET", "/v1/balance", headers={"Host": host}), 403, "forbidden_host")
        for host in "localhost:1", "[::1]:1", "Wallet.test":
            self.require_success(daemon.request("GET", "/v1/balance", headers={"Host": host}))
        self.assertIn("/v1/balance", self.require_success(daemon.get("/openapi.yaml")))

    def test_unsafe_settings_are_refused(self):
        daemon = self.start_daemon()
        daemon.kill()
        os.chmod(f"{daemon.directory}/api.token", 0o644)
        for address, exit_code, message in ("127.0.0.1:0", 7, "0644"), (":0", 2, "--tls-cert"), ("7480", 2, "host:port"):
            command = [BINARY, "wallet", "serve", "--dir", daemon.directory, "--listen", address]
            process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
            self.assertEqual(process.returncode, exit_code, process.stderr)
            self.assertIn(message, process.stderr)

    def test_background_repair_and_progress(self):
        daemon = self.start_daemon(6)
        self.wait_until(lambda: daemon.post("/v1/repair")[1]["healthy"] == 6)
        events = daemon.read_events()
        self.assertEqual(next(events)["balance"]["owned"], 6)
        wipe_server(7)
        # The event of an earlier repair, of servers that were slow in the mint, may still come first.
        self.assertTrue(any(event["kind"] == "repair" and 7 in event["servers"] for event in events))
        self.wait_until(lambda: daemon.post("/v1/check")[1]["healthy"] == 6)
        self.assertIn("repair", [operation["kind"] for operation in daemon.get("/v1/history")[1]["operations"]])
        self.require_success(daemon.post("/v1/repair"))
        progress = (event["progress"] for event in events if event["kind"] == "progress")
        self.assertGreater(next(item for item in progress if item["done"] == item["total"])["total"], 0)

    def test_transfer_without_quorum_outlives_a_shutdown(self):
        payer, payee = self.start_daemon(2), self.start_daemon(0, "--shutdown-timeout", "3s")
        payments = [self.send_coins(payer, 1) for _ in range(2)]
        events = payee.read_events()
        with stop_servers(range(13)), concurrent.futures.ThreadPoolExecutor(2) as pool:
            self.assertEqual(self.require_success(payer.post("/v1/check?timeout_ms=200"))["no_quorum"], 2)
            calls = [pool.submit(payee.post, f"/v1/receive?timeout_ms={timeout_ms}", payments[index], f"order-{index}")
                     for index, timeout_ms in enumerate([2000, 100_000])]
            self.wait_until(lambda: self.get_balance(payee)["incoming"] == 2)
            payee.process.terminate()
            self.assertEqual(self.require_error(calls[0].result(), 503, "no_quorum")["result"]["pending"], 1)
            self.require_error(calls[1].result(), 503, "shutting_down")
            self.assertEqual(payee.process.wait(TIMEOUT_SECONDS), 0)
            self.assertEqual({event["kind"] for event in events}, {"change"})
        payee.start()
        self.wait_until(lambda: self.get_balance(payee)["owned"] == 2)
        for index, payment in enumerate(payments):
            self.assertEqual(self.require_success(payee.post("/v1/receive", payment, f"order-{index}"))["saved"], 1)

    def test_one_payment_under_two_keys_is_credited_once(self):
        payer, payee = self.start_daemon(1), self.start_daemon()
        payment = self.send_coins(payer, 1)
        with concurrent.futures.ThreadPoolExecutor(1) as pool, stop_servers(range(13)):
            self.require_error(payee.post("/v1/receive?timeout_ms=100", payment, "order-1"), 503, "no_quorum")
            waiting = pool.submit(payee.post, "/v1/receive?timeout_ms=100000", payment, "order-2")
            self.require_error(payee.post("/v1/receive?timeout_ms=300", payment, "order-3"), 503, "no_quorum")
        self.wait_until(lambda: self.get_balance(payee)["owned"] == 1)
        self.require_error(waiting.result(), 409, "already_received")
        statuses = [payee.post("/v1/receive", payment, f"order-{number}")[0] for number in (3, 2, 1)]
        self.assertEqual(statuses, [409, 409, 200])

    @unittest.skipUnless(hasattr(resource, "prlimit"), "prlimit requires Linux")
    def test_failed_write_stops_the_daemon(self):
        daemon = self.start_daemon(1000)

        def generate_body():
            """Makes every write fail once the request is running, so that no background write stops the daemon first."""
            yield b" " * MEBIBYTE
            self.wait_until(lambda: self.get_metrics(daemon)["reserved_bytes"] > 0)
            resource.prlimit(daemon.process.pid, resource.RLIMIT_FSIZE, (1, 1))
            yield b'{"count": 1000}'

        with daemon.open_response("POST", "/v1/send", generate_body(), {"Idempotency-Key": "order-1"}) as response:
            self.require_error((response.status, json.load(response)), 500, "storage_failed")
        self.assertEqual(daemon.process.wait(TIMEOUT_SECONDS), 1)
        daemon.start()
        self.assertEqual(self.require_success(daemon.post("/v1/send", {"count": 1000}, "order-1"))["coin_count"], 1000)


if __name__ == "__main__":
    unittest.main()
