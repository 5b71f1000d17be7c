"""A read is refused within 3 s when its only relay still passes control messages, but no stream (docs/relay.md).

The owner's probe replies kept the reader waiting. The read works again once the relay does. `--control` stops the
control connections too.
"""

import contextlib
import socket
import threading

from away_support import PUBLIC_HOST, Internet, Relay, add_relays, find_read_violation, share_file
from household import wait_until
from network_support import IS_CONTROL, Fixture, run_case
from route_support import measure_request

TLS_HANDSHAKE_TYPE = b"\x16"


def start_proxy(internet: Internet, port: int, relay_port: int, is_forwarding: threading.Event) -> None:
    def copy_bytes(source: socket.socket, target: socket.socket, is_affected: bool) -> None:
        with contextlib.suppress(OSError):
            while content := source.recv(1 << 16):
                if is_affected:
                    is_forwarding.wait()
                target.sendall(content)
            target.shutdown(socket.SHUT_RDWR)

    def accept_connections(listener: socket.socket) -> None:
        while True:
            client, server = listener.accept()[0], internet.namespace.create_socket()
            server.connect((PUBLIC_HOST, relay_port))
            with contextlib.suppress(OSError):
                is_affected = IS_CONTROL or client.recv(1, socket.MSG_PEEK) != TLS_HANDSHAKE_TYPE
                for ends in ((client, server), (server, client)):
                    threading.Thread(target=copy_bytes, args=(*ends, is_affected), daemon=True).start()

    listener = internet.namespace.create_socket()
    listener.bind((PUBLIC_HOST, port))
    listener.listen()
    threading.Thread(target=accept_connections, args=(listener,), daemon=True).start()


def find_violation(fixture: Fixture) -> str | None:
    internet, is_forwarding = Internet(fixture), threading.Event()
    relay = Relay(internet, 444)
    relay.url = relay.url.replace(":444/", ":443/")
    is_forwarding.set()
    start_proxy(internet, 443, 444, is_forwarding)
    nas = internet.home.start_device("nas")
    add_relays([relay], nas)
    laptop = internet.hotel.start_device("laptop", nas)
    first_file, second_file = (share_file(fixture.root, nas, 1000, laptop) for _ in range(2))
    if violation := find_read_violation(laptop, first_file):
        return violation
    is_forwarding.clear()
    outcome, duration_s = measure_request(laptop, "GET", "content", timeout_s=90, path=second_file[0])
    if not str(outcome).startswith("owner_unreachable") or duration_s > 3:
        return f"the read ended after {duration_s} s with {outcome}"
    is_forwarding.set()
    wait_until(lambda: not find_read_violation(laptop, second_file))
    return find_read_violation(laptop, second_file)


run_case(find_violation)
