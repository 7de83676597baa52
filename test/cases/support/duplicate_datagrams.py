"""Usage: duplicate_datagrams.py FLEET_FILE. Relays a wallet's datagrams, and sends each once more at SIGUSR1.

It replaces the server addresses in FLEET_FILE by its own, and then prints one line.
"""

import re
import selectors
import signal
import socket
import sys
from pathlib import Path

Address = tuple[str, int]
selector = selectors.DefaultSelector()
requests: list[tuple[socket.socket, bytes, Address]] = []
wallet_addresses: dict[Address, Address] = {}


def open_relay(match: re.Match[str]) -> str:
    relay = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    relay.bind(("127.0.0.1", 0))
    selector.register(relay, selectors.EVENT_READ, (relay, ("127.0.0.1", int(match[1]))))
    return f"address = '127.0.0.1:{relay.getsockname()[1]}'"


def send_duplicates(*_: object) -> None:
    for relay, datagram, server_address in requests:
        relay.sendto(datagram, server_address)


def relay_datagram(relay: socket.socket, server_address: Address) -> None:
    datagram, source = relay.recvfrom(65536)
    if source == server_address:
        relay.sendto(datagram, wallet_addresses[server_address])
        return
    wallet_addresses[server_address] = source
    requests.append((relay, datagram, server_address))
    relay.sendto(datagram, server_address)


fleet_file = Path(sys.argv[1])
fleet_file.write_text(re.sub(r"(?m)^address = '127\.0\.0\.1:(\d+)'", open_relay, fleet_file.read_text()))
signal.signal(signal.SIGUSR1, send_duplicates)
print("ready", flush=True)
while True:
    for key, _ in selector.select():
        relay_datagram(*key.data)
