"""A read moves to a cable between two devices, although their Wi-Fi of 16 Mbit/s still works (docs/routes.md).

The address that last worked was always dialed first. `--control` switches Wi-Fi off before the read.
"""

import json

from away_support import find_read_violation, require_condition, share_file
from network_support import IS_CONTROL, Fixture, run_case, run_command
from route_support import start_devices

FILE_BYTES = 20 << 20


def find_violation(fixture: Fixture) -> str | None:
    nas, laptop = start_devices(fixture, "nas", "laptop")
    run_command(*nas.command_prefix, *"tc qdisc add dev eth0 root tbf rate 16mbit burst 64k latency 100ms".split())
    file = share_file(fixture.root, nas, FILE_BYTES, laptop)
    nas.namespace.run_ip(f"link add eth1 type veth peer name eth1 netns {laptop.namespace.holder.pid}")
    for device, host in ((nas, "10.88.0.2"), (laptop, "10.88.0.3")):
        device.namespace.run_ip(f"address add {host}/24 dev eth1", "link set eth1 up")
    require_condition("the laptop knows the cable", lambda: "10.88.0.2" in str(laptop.get_status()["peers"]))
    if IS_CONTROL:
        laptop.namespace.run_ip("link set eth0 down")
        share_file(fixture.root, nas, 1, laptop)
    if violation := find_read_violation(laptop, file):
        return violation
    # The cable's counter would include the padding of the measurement.
    output = run_command(*laptop.command_prefix, *"ip -json -statistics link show eth0".split())
    wifi_bytes = json.loads(output)[0]["stats64"]["rx"]["bytes"]
    return f"Wi-Fi carried {wifi_bytes} bytes of a read of {FILE_BYTES}" if wifi_bytes > FILE_BYTES // 2 else None


run_case(find_violation)
