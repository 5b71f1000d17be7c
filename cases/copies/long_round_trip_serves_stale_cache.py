"""An owner that is reachable and answers confirms every read, so the cache never returns replaced bytes (B3, CON1).

Trigger: the desktop has cached a file of the laptop, which is away at a round trip of 600 ms and answers through the
relay. The laptop saves the file, and the desktop reads it at once. `--control` has a round trip of 100 ms.

Cause (inferred from the code): RouteService.getSilence returns FOREVER until the first byte of a stream has arrived,
although probes are answered. SearchPolicy.isFallbackDue therefore uses the cache after 1.2 s.
"""
# Expected failure: expected b'final version' from an owner that is reachable

import time

from away_support import Internet, Relay, add_relays, get_route
from delay_support import DelayedLink
from household import wait_for_convergence
from network_support import IS_CONTROL, Fixture, run_case

PATH = "/Devices/laptop/docs/plan.txt"
ROUND_TRIP_S = 0.1 if IS_CONTROL else 0.6
RECONNECTION_S = 10


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    link = DelayedLink(internet)
    nas = internet.home.start_device("nas")
    desktop = internet.home.start_device("desktop", nas)
    add_relays([Relay(internet, 443)], nas, desktop)
    laptop = internet.hotel.start_device("laptop", nas)
    disk_path = fixture.root / "docs" / "plan.txt"
    disk_path.parent.mkdir()
    disk_path.write_text("first draft")
    laptop.add_volume(disk_path.parent)
    wait_for_convergence(nas, desktop, laptop)
    for reader in (nas, desktop):
        if reader.send_request("GET", "content", path=PATH) != (200, b"first draft"):
            raise RuntimeError(f"{reader.name} cannot read {PATH}")
    laptop.kill_process()
    link.round_trip_s = ROUND_TRIP_S
    laptop.start_process()
    time.sleep(RECONNECTION_S)

    reader = nas if "desktop" in laptop.list_connected_peers() else desktop
    disk_path.write_text("final version")
    status, content = reader.send_request("GET", "content", path=PATH)
    if (status, content) != (200, b"final version"):
        return (
            f"expected b'final version' from an owner that is reachable {get_route(reader, laptop)};"
            f" got status {status} with {content[:200]!r}"
        )
    return None


run_case(find_violation)
