"""For each fix datagram on loopback, prints a lower bound of its tickets' age in seconds: the time since the latest
datagram that was large enough for tickets went to the wallet's port."""
import socket
import time

MIN_TICKETS_SIZE, BUNDLE_HEADER_END, KIND_TICKET_KEYED = 400, 26, 5
listener = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP)
received_at: dict[object, float] = {}
while True:
    packet = listener.recv(65535)
    datagram = packet[(packet[0] & 15) * 4:]
    source_port, destination_port, payload = datagram[:2], datagram[2:4], datagram[8:]
    # The second envelope has a client (4), a server (1) and a length (2) before its frame.
    is_fix = len(payload) > 40 and payload[6:8] == b'\x13\0' and payload[BUNDLE_HEADER_END + 7] == KIND_TICKET_KEYED
    if is_fix and source_port in received_at:
        print(int(time.monotonic() - received_at[source_port]), flush=True)
    elif len(payload) >= MIN_TICKETS_SIZE:
        received_at[destination_port] = time.monotonic()
