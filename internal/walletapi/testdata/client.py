"""Runs `lodestone wallet serve` and calls it, with the standard library alone."""

import copy
import http.client
import json
import os
import pathlib
import subprocess
import time
import urllib.parse
import uuid

BINARY = os.environ["LODESTONE_BINARY"]
TIMEOUT_SECONDS = 120


def run_lodestone(*arguments):
    """Returns the JSON result of a command, which must exit with code 0."""
    process = subprocess.run([BINARY, "--json", *map(str, arguments)], stdout=subprocess.PIPE, check=True, timeout=TIMEOUT_SECONDS)
    return json.loads(process.stdout)


def record_exchange(**exchange):
    """Appends exchange to $LODESTONE_EXCHANGES, which the Go test compares with openapi.yaml."""
    with open(os.environ.get("LODESTONE_EXCHANGES", os.devnull), "a", encoding="utf-8") as output:
        output.write(json.dumps(exchange) + "\n")


def create_wallet(directory, fleet_directory, coin_count):
    """Creates a wallet and mints coin_count coins in it."""
    run_lodestone("wallet", "init", "--dir", directory, "--fleet", f"{fleet_directory}/fleet.toml")
    if coin_count:
        run_lodestone("mint", coin_count, "--dir", directory, "--key", f"{fleet_directory}/mint-key.toml", "--yes", "--idempotency-key", "mint")


class Daemon:
    """One `wallet serve` process on a free loopback port."""

    def __init__(self, directory, *arguments):
        self.directory, self.arguments = directory, arguments
        self.prefix = ""
        self.log_path = pathlib.Path(f"{directory}.log")
        self.start()

    def start(self):
        command = [BINARY, "wallet", "serve", "--json", "--dir", self.directory, "--listen", "127.0.0.1:0", *self.arguments]
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        with self.process.stdout as output:
            started = json.loads(output.readline())
        self.address = urllib.parse.urlsplit(started["url"]).netloc
        self.token = pathlib.Path(started["token_file"]).read_text().strip()

    @property
    def metrics_token(self):
        return pathlib.Path(self.directory, "metrics.token").read_text().strip()

    def select_backup_token(self) -> "Daemon":
        """Returns a client that presents the backup token."""
        client = copy.copy(self)
        client.token = pathlib.Path(self.directory, "backup.token").read_text().strip()
        return client

    def kill(self):
        self.process.kill()
        self.process.wait()

    def select_wallet(self, wallet_id, token):
        """Returns a client of one hosted wallet's routes."""
        client = copy.copy(self)
        client.prefix, client.token = f"/wallets/{wallet_id}", token
        return client

    def open_response(self, method, path, body=None, headers=None):
        connection = http.client.HTTPConnection(self.address, timeout=TIMEOUT_SECONDS)
        headers = {"Authorization": f"Bearer {self.token}", "Connection": "close", **(headers or {})}
        connection.request(method, self.prefix + path, body, {name: value for name, value in headers.items() if value is not None})
        return connection.getresponse()

    def request(self, method, path, body=None, headers=None):
        """Returns the status and the decoded response. A body that is not bytes is sent as JSON."""
        is_json = body is not None and not isinstance(body, bytes)
        with self.open_response(method, path, json.dumps(body) if is_json else body, headers) as response:
            content, media_type = response.read(), response.headers.get_content_type()
        result = json.loads(content) if media_type == "application/json" else content.decode()
        record_exchange(method=method, url=path, request=body if is_json else None, status=response.status, media_type=media_type, response=result)
        return response.status, result

    def get(self, path):
        return self.request("GET", path)

    def post(self, path, body=None, key=None):
        return self.request("POST", path, body, {"Idempotency-Key": key or str(uuid.uuid4())})

    def read_events(self):
        """Opens the event stream now, and returns an iterator that ends with it."""
        return parse_events(self.open_response("GET", "/v1/events"))


def parse_events(response):
    with response:
        fields, deadline = {}, time.monotonic() + TIMEOUT_SECONDS
        for line in response:
            assert time.monotonic() < deadline, "the expected event did not arrive"
            name, _, value = line.decode().rstrip("\n").partition(": ")
            if name:
                fields[name] = value
            elif fields:
                event = json.loads(fields["data"])
                assert event["kind"] == fields["event"], fields
                record_exchange(method="GET", url="/v1/events", status=response.status, media_type=response.headers.get_content_type(), response=event)
                yield event
                fields = {}
