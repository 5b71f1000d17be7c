"""Mock gateways that install their mappings in the kernel NAT of a site's router.

miniupnpd cannot stand in for them, because it maps no port on a reserved public address.
"""

import contextlib
import http.server
import re
import select
import socket
import struct
import threading

from away_support import Site
from network_support import run_command

NAT_PMP_PORT = 5351
PROTOCOLS_BY_OPCODE = {1: "udp", 2: "tcp"}
EXTERNAL_PORT_OFFSET = 20_000
LEASE_S = 4
IDLE_TIMEOUT_S = 5
SSDP_GROUP, SSDP_PORT = "239.255.255.250", 1900
UPNP_SERVICE = "urn:schemas-upnp-org:service:WANIPConnection:1"
UPNP_DESCRIPTION = f"""<?xml version="1.0"?><root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList><service>
<serviceType>{UPNP_SERVICE}</serviceType><controlURL>/control</controlURL><SCPDURL>/actions</SCPDURL>
</service></serviceList></device></root>"""
UPNP_ARGUMENTS = "".join(
    f"<argument><name>New{name}</name><relatedStateVariable>{name}</relatedStateVariable></argument>"
    for name in ("ExternalPort", "LeaseDuration")
)
UPNP_ACTIONS = "<scpd><actionList>%s</actionList><serviceStateTable>%s</serviceStateTable></scpd>" % (
    "".join(
        f"<action><name>{name}</name><argumentList>{UPNP_ARGUMENTS}</argumentList></action>"
        for name in ("GetExternalIPAddress", "GetSpecificPortMappingEntry", "AddPortMapping", "DeletePortMapping")
    ),
    "".join(f"<stateVariable><name>{name}</name></stateVariable>" for name in ("ExternalPort", "LeaseDuration")),
)


class Gateway:
    """Speaks NAT-PMP (RFC 6886). `mappings` has the internal host and port for each protocol and external port."""

    def __init__(self, site: Site, address: tuple[str, int] | None = None) -> None:
        self.site, self.mappings, self.request_count = site, {}, 0
        self.reported_host = site.public_host
        self.socket = site.fixture.enter_context(site.router.create_socket(socket.AF_INET, socket.SOCK_DGRAM))
        self.socket.bind(address or (f"{site.subnet}.1", NAT_PMP_PORT))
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


class PcpGateway(Gateway):
    """Speaks only PCP (RFC 6887). As that requires, a mapping is changed only by a request with its nonce."""

    def __init__(self, site: Site) -> None:
        self.nonces: dict[tuple[str, int], bytes] = {}
        super().__init__(site)

    def create_response(self, request: bytes, client_host: str) -> bytes:
        unsupported_version, not_authorized, malformed_request = 1, 2, 3

        def create_header(result_code: int, lifetime_s: int = 0) -> bytes:
            return struct.pack("!BBxBII12x", 2, 128 | request[1], result_code, lifetime_s, 1)

        if request[0] != 2:
            return create_header(unsupported_version)
        lifetime_s, nonce, protocol, internal_port = struct.unpack("!4xI16x12sB3xH", request[:42])
        if protocol not in (socket.IPPROTO_TCP, socket.IPPROTO_UDP) or not internal_port:
            return create_header(malformed_request) + request[24:]
        key = "tcp" if protocol == socket.IPPROTO_TCP else "udp", internal_port + EXTERNAL_PORT_OFFSET
        if key in self.mappings and self.nonces[key] != nonce:
            return create_header(not_authorized, LEASE_S) + request[24:]
        self.nonces[key], self.mappings[key] = nonce, (client_host, internal_port)
        if not lifetime_s:
            del self.mappings[key]
        self.install_mappings()
        address = socket.inet_pton(socket.AF_INET6, f"::ffff:{self.reported_host}")
        return create_header(0, min(lifetime_s, LEASE_S)) + request[24:42] + struct.pack("!H", key[1]) + address


class UpnpGateway(Gateway):
    """Speaks only UPnP's WANIPConnection:1."""

    def __init__(self, site: Site) -> None:
        gateway = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_body(UPNP_DESCRIPTION if self.path == "/description" else UPNP_ACTIONS)

            def do_POST(self) -> None:
                self.send_body(gateway.run_action(self.rfile.read(int(self.headers["Content-Length"])).decode()))

            def send_body(self, body: str) -> None:
                self.wfile.write(f"HTTP/1.1 200 OK\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
                # Closes the connection unannounced, at the latest when a client tries to reuse it.
                select.select([self.connection], [], [], IDLE_TIMEOUT_S)

        self.server = http.server.ThreadingHTTPServer((f"{site.subnet}.1", 0), Handler, bind_and_activate=False)
        self.server.socket.close()
        self.server.socket = site.fixture.enter_context(site.router.create_socket())
        self.server.socket.bind(self.server.server_address)
        self.server.server_activate()
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        site.fixture.callback(self.server.shutdown)
        super().__init__(site, (SSDP_GROUP, SSDP_PORT))
        membership = socket.inet_aton(SSDP_GROUP) + socket.inet_aton(f"{site.subnet}.1")
        self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)

    def create_response(self, request: bytes, client_host: str) -> bytes:
        location = "http://%s:%d/description" % self.server.socket.getsockname()
        return f"HTTP/1.1 200 OK\r\nST: {UPNP_SERVICE}\r\nUSN: uuid:1\r\nLOCATION: {location}\r\n\r\n".encode()

    def run_action(self, request: str) -> str:
        action, fields = re.search(r"<u:(\w+)", request)[1], dict(re.findall(r"<New(\w+)>([^<]*)<", request))
        if action in ("AddPortMapping", "DeletePortMapping"):
            key = fields["Protocol"].lower(), int(fields["ExternalPort"])
            self.mappings.pop(key, None)
            if action == "AddPortMapping":
                self.mappings[key] = fields["InternalClient"], int(fields["InternalPort"])
            self.install_mappings()
        address = f"<NewExternalIPAddress>{self.reported_host}</NewExternalIPAddress>"
        result = f'<u:{action}Response xmlns:u="{UPNP_SERVICE}">{address}</u:{action}Response>'
        return f'<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>{result}</s:Body></s:Envelope>'
