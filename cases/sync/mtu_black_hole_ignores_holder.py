"""If the owner answers but delivers no chunk, a holder serves the read (docs/routes.md).

Packets of over 1,400 bytes from the NAS are dropped, and its small replies won the race against the holder.
`--control` drops all packets of the NAS.
"""

import os

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case
from route_support import measure_request, start_devices

FILE_COUNT = 10
MAX_PACKET_BYTES = 0 if IS_CONTROL else 1400


def find_violation(fixture):
    nas, laptop, desktop = start_devices(fixture, "nas", "laptop", "desktop")
    (fixture.root / "photos").mkdir()
    for index in range(FILE_COUNT):
        (fixture.root / f"photos/{index}.bin").write_bytes(os.urandom(300_000 + index))
    nas.add_volume(fixture.root / "photos")
    wait_for_convergence(nas, laptop, desktop)
    desktop.call_api("PUT", "pins", path="/Devices/nas/photos")
    if not wait_until(lambda: desktop.call_api("GET", "pins")["ready"]):
        raise RuntimeError("the desktop's pin was not ready within 60 s")

    for index in range(FILE_COUNT):
        laptop.namespace.set_firewall(
            "table ip p4 { chain input { type filter hook input priority 0; "
            f"ip saddr 10.77.0.2 meta length > {MAX_PACKET_BYTES} drop; }}; }}"
        )
        path = f"/Devices/nas/photos/{index}.bin"
        outcome, duration_s = measure_request(laptop, "GET", "content", timeout_s=90, path=path)
        if outcome != 200:
            return f"read {index + 1} failed after {duration_s} s although a connected holder has the file: {outcome}"
        # Closes the pooled streams, with which the holder would win the next race.
        laptop.namespace.set_firewall()
        laptop.call_api("POST", "sync/pause")
        laptop.call_api("POST", "sync/resume")
        if not wait_until(lambda: laptop.list_connected_peers() == ["desktop", "nas"]):
            raise RuntimeError("the laptop did not reconnect within 60 s")
    return None


run_case(find_violation)
