"""Discovery answers queries after a firewall has dropped one of its responses.

JmDNS 3.6.5 closed the responder instead of recovering it. `--control` omits the firewall.
"""

import contextlib
import socket
import struct
import time

from household import wait_until
from network_support import IS_CONTROL, run_case

MULTICAST_ADDRESS = ("224.0.0.251", 5353)
LAPTOP_ADDRESS, CLIENT_ADDRESS = "10.77.0.2", "10.77.0.3"
PTR_QUERY = struct.pack(">6H", 0, 0, 1, 0, 0, 0) + b"\x09_hometree\x04_tcp\x05local\x00" + struct.pack(">2H", 12, 1)
RESPONSE_FLAG = 0x80
OUTBOUND_FIREWALL = (
    "table inet filter { chain output { type filter hook output priority 0; "
    "udp dport 5353 limit rate 1/hour burst 1 packets drop; }; }"
)


def is_query_answered(host):
    with host.create_socket(socket.AF_INET, socket.SOCK_DGRAM) as client, contextlib.suppress(TimeoutError):
        client.bind(MULTICAST_ADDRESS)
        membership = socket.inet_aton(MULTICAST_ADDRESS[0]) + socket.inet_aton(CLIENT_ADDRESS)
        client.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
        client.settimeout(3)
        client.sendto(PTR_QUERY, MULTICAST_ADDRESS)
        while True:
            packet, (source_address, _) = client.recvfrom(9000)
            if source_address == LAPTOP_ADDRESS and packet[2] & RESPONSE_FLAG:
                return True
    return False


def find_violation(fixture):
    laptop_host = fixture.create_host("laptop", LAPTOP_ADDRESS)
    client_host = fixture.create_host("client", CLIENT_ADDRESS)
    laptop = fixture.start_device("laptop", namespace=laptop_host, has_discovery=True)
    time.sleep(20)  # Exceeds the initial probes and announcements, whose send failures are handled.
    if not is_query_answered(client_host):
        raise RuntimeError("the laptop did not answer the first query within 3 s")
    laptop_host.set_firewall("" if IS_CONTROL else OUTBOUND_FIREWALL)
    is_query_answered(client_host)
    laptop_host.set_firewall()
    time.sleep(12)  # Exceeds the goodbye packets of a closing responder, which are responses too.
    if not wait_until(lambda: is_query_answered(client_host), 48):
        return f"no query was answered for 60 s after the firewall was removed; errors: {laptop.get_status()['errors']}"
    return None


run_case(find_violation)
