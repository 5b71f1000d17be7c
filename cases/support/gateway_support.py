"""A mock NAT-PMP gateway (RFC 6886) that installs its mappings in the kernel NAT of a site's router."""

import contextlib
import socket
import struct
import threading

from away_support import Site
from network_support import run_command

NAT_PMP_PORT = 5351
PROTOCOLS_BY_OPCODE = {1: "udp", 2: "tcp"}
EXTERNAL_PORT_OFFSET = 20_000
LEASE_S = 4


class Gateway:
    """`mappings` has the internal host and port for each protocol and external port."""

    def __init__(self, site: Site) -> None:
        self.site, self.mappings, self.request_count = site, {}, 0
        self.reported_host = site.public_host
        self.socket = site.fixture.enter_context(site.router.create_socket(socket.AF_INET, socket.SOCK_DGRAM))
        self.socket.bind((f"{site.subnet}.1", NAT_PMP_PORT))
        threading.Thread(target=self.serve_requests, daemon=True).start()

    def serve_requests(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                request, client = self.socket.recvfrom(1100)
                self.request_count += 1
                self.socket.sendto(self.create_response(request, client[0]), client)

    def create_response(self, request: bytes, client_host: str) -> bytes:
        version, opcode = request[:2]
        header = struct.pack("!BBHI", 0, 128 + opcode, 1 if version else 0, 1)
        if version:
            return header
        if opcode == 0:
            return header + socket.inet_aton(self.reported_host)
        internal_port, _, lifetime_s = struct.unpack("!HHI", request[4:12])
        external_port = internal_port + EXTERNAL_PORT_OFFSET if lifetime_s else 0
        key = PROTOCOLS_BY_OPCODE[opcode], internal_port + EXTERNAL_PORT_OFFSET
        if not lifetime_s:
            self.mappings.pop(key, None)
        elif key not in self.mappings:
            self.mappings[key] = client_host, internal_port
        self.install_mappings()
        return header + struct.pack("!HHI", internal_port, external_port, min(lifetime_s, LEASE_S))

    def install_mappings(self) -> None:
        rules = "".join(
            f'add rule ip nat prerouting iifname "wan" {protocol} dport {external_port} dnat to {host}:{port}\n'
            for (protocol, external_port), (host, port) in self.mappings.items()
        )
        run_command(*self.site.router.command_prefix, "nft", "-f", "-", input=f"flush chain ip nat prerouting\n{rules}")
