"""Devices on one network without IPv4 converge within 60 s after the IPv6 prefix changes.

Discovery ran only on IPv4 addresses. `--control` keeps the old prefix as well.
"""

import socket

from household import wait_until
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    hosts = {2: fixture.create_host("nas", "10.77.0.2"), 3: fixture.create_host("laptop", "10.77.0.3")}
    for suffix, host in hosts.items():
        host.run_ip(f"address delete 10.77.0.{suffix}/24 dev eth0")
        host.run_ip(f"address add 2001:db8:1::{suffix}/64 dev eth0 nodad")
    nas = fixture.start_device("nas", namespace=hosts[2], has_discovery=True)
    laptop = fixture.start_device("laptop", nas, namespace=hosts[3], has_discovery=True)
    for suffix, host in hosts.items():
        if not IS_CONTROL:
            host.run_ip(f"address delete 2001:db8:1::{suffix}/64 dev eth0")
    for suffix, host in hosts.items():
        host.run_ip(f"address add 2001:db8:2::{suffix}/64 dev eth0 nodad")
    nas.call_api("PUT", "folders", {}, path="/Holiday")
    with hosts[3].create_socket(socket.AF_INET6) as probe:
        probe.settimeout(5)
        probe.connect(("2001:db8:2::2", nas.peer_port))
    if not wait_until(lambda: "Holiday" in laptop.list_names("/"), 70):
        return f"no sync after 70 s although TCP connects; errors: {laptop.get_status()['errors']}"
    return None


run_case(find_violation)
