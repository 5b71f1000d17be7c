"""A download continues when one of two interfaces goes down (docs/routes.md).

The read was refused before the link was established again. `--control` switches the unused interface off.
"""

import contextlib
import http.client
import os

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case, run_command

FILE_BYTES = 20 << 20
PREFIX_BYTES = 4 << 20


def find_violation(fixture):
    nas_host, laptop_host = fixture.create_host("nas", "10.77.0.2"), fixture.create_host("laptop", "10.77.0.3")
    run_command(*nas_host.command_prefix, *"tc qdisc add dev eth0 root tbf rate 16mbit burst 64k latency 100ms".split())
    nas = fixture.start_device("nas", namespace=nas_host, has_discovery=True)
    laptop = fixture.start_device("laptop", nas, namespace=laptop_host, has_discovery=True)
    volume, expected_content = fixture.root / "media", os.urandom(FILE_BYTES)
    volume.mkdir()
    (volume / "archive.bin").write_bytes(expected_content)
    nas.add_volume(volume)
    nas_host.run_ip(f"link add eth1 type veth peer name eth1 netns {laptop_host.holder.pid}")
    nas_host.run_ip("address add 10.88.0.2/24 dev eth1", "link set eth1 up")
    laptop_host.run_ip("address add 10.88.0.3/24 dev eth1", "link set eth1 up")
    if not wait_until(lambda: len(laptop.get_status()["peers"][0]["addresses"]) == 2):
        raise RuntimeError("the laptop did not receive the second address of the NAS within 60 s")
    wait_for_convergence(nas, laptop)
    with contextlib.closing(laptop.open_api_connection()) as connection:
        headers = {"Authorization": f"Bearer {laptop.api['token']}"}
        connection.request("GET", "/dav/Devices/nas/media/archive.bin", headers=headers)
        response = connection.getresponse()
        content = response.read(PREFIX_BYTES)
        laptop_host.run_ip(f"link set {'eth1' if IS_CONTROL else 'eth0'} down")
        try:
            content += response.read()
        except http.client.IncompleteRead as error:
            peers = wait_until(laptop.list_connected_peers, 1)
            byte_count = PREFIX_BYTES + len(error.partial)
            return f"the download ended after {byte_count} of {FILE_BYTES} bytes; connected peers within 1 s: {peers}"
    return None if content == expected_content else "the downloaded bytes differ from the file"


run_case(find_violation)
