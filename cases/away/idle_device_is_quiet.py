"""An idle laptop that is away sends and receives at most 0.5 MB an hour (docs/guides/away.md).

It uses two relays and discovery. Two members at home run and four do not. `--control` has none that does not.
"""

import json
import time

from away_support import Internet, Relay, add_relays, wait_for_registrations
from household import wait_for_convergence
from network_support import IS_CONTROL, Device, Fixture, run_case, run_command

MAX_BYTES_PER_HOUR = 500_000
SETTLING_S = 30
MEASUREMENT_S = 100


def count_bytes(device: Device) -> int:
    output = run_command(*device.command_prefix, *"ip -json -statistics link show eth0".split())
    return sum(json.loads(output)[0]["stats64"][direction]["bytes"] for direction in ("rx", "tx"))


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    nas = internet.home.start_device("nas")
    desktop = internet.home.start_device("desktop", nas)
    for index in range(0 if IS_CONTROL else 4):
        internet.home.start_device(f"absent{index}", nas).kill_process()
    add_relays([Relay(internet, 443), Relay(internet, 444)], nas, desktop)
    laptop = internet.hotel.start_device("laptop", nas, has_discovery=True)
    wait_for_registrations(laptop, 2)
    wait_for_convergence(nas, desktop, laptop)
    time.sleep(SETTLING_S)
    start_bytes = count_bytes(laptop)
    time.sleep(MEASUREMENT_S)
    bytes_per_hour = (count_bytes(laptop) - start_bytes) * 3600 // MEASUREMENT_S
    print(f"{bytes_per_hour} bytes an hour, Ethernet headers included")
    if not laptop.list_connected_peers():
        return "the laptop is not connected"
    return f"the laptop uses {bytes_per_hour} bytes an hour" if bytes_per_hour > MAX_BYTES_PER_HOUR else None


run_case(find_violation)
