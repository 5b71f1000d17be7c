"""A read and replication continue over the second relay when the one in use is killed or frozen (docs/relay.md).

The home's uplink is saturated by the read. `--control` omits the faults.
"""

import signal

from away_support import (
    Internet,
    Relay,
    add_relays,
    find_read_violation,
    get_route,
    share_file,
    wait_for_registrations,
)
from network_support import IS_CONTROL, Fixture, run_case

MAX_PAUSE_S = 3.5  # 3 s, and the 0.4 s that one run of 1 MiB takes on the uplink.


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    relays = [Relay(internet, port) for port in (443, 444, 445)]
    nas = internet.home.start_device("nas")
    add_relays(relays, nas)
    laptop = internet.hotel.start_device("laptop", nas)
    internet.home.limit_uplink(20)
    for fault in (signal.SIGKILL, signal.SIGSTOP):
        file = share_file(fixture.root, nas, 12 << 20, laptop)
        for device in (nas, laptop):
            wait_for_registrations(device, 2)

        def signal_relay(fault: signal.Signals = fault) -> None:
            route = get_route(laptop, nas)
            next(relay for relay in relays if route.endswith(relay.address)).process.send_signal(fault)

        if violation := find_read_violation(laptop, file, None if IS_CONTROL else signal_relay, MAX_PAUSE_S):
            return f"after {fault.name}: {violation}"
    return find_read_violation(nas, share_file(fixture.root, laptop, 1 << 20, nas))


run_case(find_violation)
