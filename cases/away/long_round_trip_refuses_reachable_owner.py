"""A file of an owner that answers opens on a long path too (P2, CON3, RTE1).

CON3: an owner is unreachable if it is silent for 1.8 s or answers nothing for 2.4 s. This one answers every probe
within 0.6 s.

Trigger: the first read through the NAS's forwarded port at a round trip of 600 ms, as on a satellite link, where the
hotel passes no UDP. It also fails at 450 ms, and through a relay from 700 ms. `--control` has 100 ms.

Cause (inferred from the code): RouteService.getSilence returns FOREVER until Peer.isDialable, which only the first
byte of a stream sets. On a chain that byte takes four round trips, and replies to probes do not count.
"""
# Expected failure: expected the file at a round trip of 0.6 s without any fault

import time

from away_support import PEER_PORT, Internet, find_read_violation, share_file
from delay_support import DelayedLink
from network_support import IS_CONTROL, Fixture, run_case

ROUND_TRIP_S = 0.1 if IS_CONTROL else 0.6
RECONNECTION_S = 10


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    link = DelayedLink(internet)
    internet.home.set_rules(forwarded_host="192.168.10.2")
    internet.hotel.set_rules(filter_rule="meta l4proto udp drop")
    nas = internet.home.start_device("nas")
    nas.run_cli("device", "address", "add", "nas", f"{internet.home.public_host}:{PEER_PORT}")
    desktop = internet.home.start_device("desktop", nas)
    laptop = internet.hotel.start_device("laptop", nas)
    file = share_file(fixture.root, desktop, 1000, nas, laptop)
    laptop.kill_process()
    link.round_trip_s = ROUND_TRIP_S
    laptop.start_process()
    time.sleep(RECONNECTION_S)

    if violation := find_read_violation(laptop, file):
        return f"expected the file at a round trip of {ROUND_TRIP_S} s without any fault; got: {violation}"
    return None


run_case(find_violation)
