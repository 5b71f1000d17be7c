"""`remote enable` maps the port, whatever else answers SSDP (RTE1, docs/guides/away.md#a-mapped-port).

Trigger: the home has IPv6, and a television answers the SSDP search on ff02::c with its link-local LOCATION, as
UPnP's IPv6 annex specifies. The router has working UPnP, but the command never returns and no port is mapped. Another
address must precede the link-local one in a hash set, as with NAS_ADDRESSES. A NAS with only a link-local address
hangs on a global LOCATION, which miniupnpd sends. `--control` omits the television.

Cause (confirmed in the log and the source of portmapper 2.0.6): UpnpIgdPortMapper.identify searches for "ssdp:all" from
every address, and connects from a global address to the link-local one without a scope. That SocketException ends the
only thread of NetworkRunnable. PortMapping.updateMappings does not catch the unchecked exception that follows, so the
state stays "pending", for which RemoteCommand.applySetting waits without a timeout.
"""

import contextlib
import socket
import struct
import threading

from away_support import Internet, create_namespace
from gateway_support import SSDP_PORT
from network_support import IS_CONTROL, Fixture, NetworkNamespace, run_case
from reports_support import UpnpRouter, find_mapping_violation

NAS_ADDRESSES = (
    "fe80::1c2a:7ff:fe11:9b05", "2001:db8::2", "2001:db8::7c1e:90a4", "fd00::3", "2001:db8::1c2a:7ff:fe11:9b05"
)
SSDP_REPLY = (
    b"HTTP/1.1 200 OK\r\nST: urn:schemas-upnp-org:device:MediaRenderer:1\r\nUSN: uuid:2\r\n"
    b"LOCATION: http://[fe80::5]:8080/description.xml\r\n\r\n"
)


def set_ipv6_addresses(host: NetworkNamespace, *addresses: str) -> None:
    host.run_ip(
        "address flush dev eth0 scope link", *(f"address add {address}/64 dev eth0 nodad" for address in addresses)
    )


def start_television(internet: Internet) -> None:
    host = create_namespace(internet.fixture)
    internet.home.attach_host(host)
    set_ipv6_addresses(host, "fe80::5", "2001:db8::5")
    listener = internet.fixture.enter_context(host.create_socket(socket.AF_INET6, socket.SOCK_DGRAM))
    listener.bind(("::", SSDP_PORT))
    interface_index = int(host.run_ip("link show eth0").partition(":")[0])
    membership = socket.inet_pton(socket.AF_INET6, "ff02::c") + struct.pack("I", interface_index)
    listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP, membership)

    def answer_searches() -> None:
        with contextlib.suppress(OSError):
            while True:
                listener.sendto(SSDP_REPLY, listener.recvfrom(1100)[1])

    threading.Thread(target=answer_searches, daemon=True).start()


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    UpnpRouter(internet.home)
    nas = internet.home.start_device("nas")
    set_ipv6_addresses(nas.namespace, *NAS_ADDRESSES)
    if not IS_CONTROL:
        start_television(internet)
    return find_mapping_violation(internet, nas)


run_case(find_violation)
