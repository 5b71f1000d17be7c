#!/usr/bin/env python3
"""Compares a connection for each read with reads that are multiplexed on the link. Prints JSON lines.

Both designs are models with real TLS: a request names a byte count, and the response has that many. They use the same
window. Run it like measure.py. See journal/dial-back.md for the results.
"""

import argparse
import concurrent.futures
import contextlib
import json
import queue
import socket
import ssl
import statistics
import struct
import sys
import threading
import time
from collections.abc import Callable

sys.path.insert(0, "cases/support")

from away_support import PUBLIC_HOST, Internet, create_namespace  # noqa: E402
from measure import add_link_options, shape_hotel  # noqa: E402
from network_support import Fixture, run_command  # noqa: E402

CHUNK_BYTES = 16 << 10
THUMBNAIL_COUNT = 48
READER_COUNT = 4


class Connection:
    """Pipelines the requests of several threads. One thread does all I/O, because TLS sockets are not thread-safe."""

    def __init__(self, secured: ssl.SSLSocket) -> None:
        self.secured, self.requests = secured, queue.SimpleQueue()
        threading.Thread(target=self.exchange_bytes, daemon=True).start()
        self.request_bytes(100).wait()  # The hellos.

    def request_bytes(self, byte_count: int) -> threading.Event:
        self.requests.put((byte_count, completion := threading.Event()))
        return completion

    def exchange_bytes(self) -> None:
        pending, received_count = [], 0
        self.secured.settimeout(0.002)
        with contextlib.suppress(OSError):
            while True:
                while not self.requests.empty() or not pending:
                    pending.append(self.requests.get())
                    self.secured.sendall(struct.pack("!I", pending[-1][0]))
                with contextlib.suppress(TimeoutError):
                    received_count += len(self.secured.recv(CHUNK_BYTES))
                while pending and received_count >= pending[0][0]:
                    received_count -= pending[0][0]
                    pending.pop(0)[1].set()


def serve_connections(listener: socket.socket, context: ssl.SSLContext) -> None:
    def serve_requests(connection: socket.socket) -> None:
        with contextlib.suppress(OSError), context.wrap_socket(connection, server_side=True) as secured:
            while request := secured.recv(4):
                secured.sendall(bytes(*struct.unpack("!I", request)))

    with contextlib.suppress(OSError):
        while True:
            threading.Thread(target=serve_requests, args=[listener.accept()[0]], daemon=True).start()


def read_file(connection: Connection, chunk_count: int, window_chunk_count: int) -> None:
    completions = []
    for index in range(chunk_count):
        if index >= window_chunk_count:
            completions[index - window_chunk_count].wait()
        completions.append(connection.request_bytes(CHUNK_BYTES))
    completions[-1].wait()


def measure_design(dial: Callable[[], Connection], is_multiplexed: bool, window_chunk_count: int) -> dict:
    link = dial()

    def read_thumbnails(_: int) -> Connection:
        connection = link if is_multiplexed else dial()
        for _ in range(THUMBNAIL_COUNT // READER_COUNT):
            read_file(connection, 1, 1)
            first_times.append(time.monotonic() - start_time)
        return connection

    with concurrent.futures.ThreadPoolExecutor(READER_COUNT) as executor:
        start_time, first_times = time.monotonic(), []
        connections = list(executor.map(read_thumbnails, range(READER_COUNT)))
        result = {"first_thumbnail_s": min(first_times), "thumbnails_s": max(first_times)}
        share, start_time, pings_s = -(-window_chunk_count // READER_COUNT), time.monotonic(), []
        reads = [executor.submit(read_file, connection, 30 * share, share) for connection in connections]
        while not all(read.done() for read in reads):
            ping_time = time.monotonic()
            link.request_bytes(100).wait()
            pings_s.append(time.monotonic() - ping_time)
        result["bulk_mbit_s"] = 30 * share * READER_COUNT * CHUNK_BYTES * 8e-6 / (time.monotonic() - start_time)
    result |= {"ping_median_s": statistics.median(pings_s), "ping_max_s": max(pings_s)}
    return {name: round(value, 2) for name, value in result.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_link_options(parser)
    arguments = parser.parse_args()
    with Fixture() as fixture:
        internet, host, key_path = Internet(fixture), create_namespace(fixture), fixture.root / "key.pem"
        shape_hotel(internet, arguments)
        internet.hotel.attach_host(host)
        run_command(*f"openssl req -x509 -newkey ed25519 -nodes -subj /CN=a -keyout {key_path} -out {key_path}".split())
        server, client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        server.load_cert_chain(key_path)
        client.check_hostname, client.verify_mode = False, ssl.CERT_NONE
        listener = fixture.enter_context(internet.namespace.create_socket())
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        listener.bind((PUBLIC_HOST, 0))
        listener.listen()
        threading.Thread(target=serve_connections, args=[listener, server], daemon=True).start()

        def dial() -> Connection:
            connection = host.create_socket()
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.connect(listener.getsockname())
            return Connection(client.wrap_socket(connection))

        # The product's window: the bandwidth-delay product, and 40 ms of queue.
        window_chunk_count = round(arguments.mbit * 125 * (arguments.round_trip_ms + 40) / CHUNK_BYTES)
        for is_multiplexed in [False, True] * 3:
            result = measure_design(dial, is_multiplexed, window_chunk_count)
            print(json.dumps({"multiplexed": is_multiplexed} | result), flush=True)


main()
