"""Devices on one network with discovery converge within 60 s, also if both addresses changed while they were apart.

The laptop's Wi-Fi loses and regains its carrier 25 times in 50 s. Discovery.setHosts queues every intermediate
address list on one thread, and Discovery.updateResponders blocks for seconds to start or close each outdated
responder. The responder for the current address starts only after that backlog. `--control` takes the interface
down once, for the same time.

Found by: the independent test of networks, clocks and power, on bf24f69.
"""

import time

from household import wait_until
from network_support import IS_CONTROL, run_case

FLAP_COUNT = 25


def find_violation(fixture):
    desktop_host, laptop_host = fixture.create_host("desktop", "10.77.0.2"), fixture.create_host("laptop", "10.77.0.3")
    desktop = fixture.start_device("desktop", namespace=desktop_host, has_discovery=True)
    laptop = fixture.start_device("laptop", desktop, namespace=laptop_host, has_discovery=True)
    fixture.switch.run_ip("link set dev laptop nomaster")
    desktop_host.replace_address("10.77.0.12")
    desktop.call_api("PUT", "folders", {}, path="/Holiday")
    for _ in range(FLAP_COUNT):
        fixture.switch.run_ip("link set dev laptop down")
        time.sleep(1)
        if not IS_CONTROL:
            fixture.switch.run_ip("link set dev laptop up")
        time.sleep(1)
    fixture.switch.run_ip("link set dev laptop master bridge0 up")
    laptop_host.replace_address("10.77.0.13")
    start_s = time.monotonic()
    has_converged = wait_until(lambda: "Holiday" in laptop.list_names("/"), 180)
    elapsed_s = time.monotonic() - start_s
    print(f"converged={has_converged} after {elapsed_s:.1f} s")
    return (
        f"the laptop lacked /Holiday for {elapsed_s:.0f} s on a stable network, expected at most 60 s"
        if elapsed_s > 60
        else None
    )


run_case(find_violation)
