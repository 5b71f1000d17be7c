"""A read over a link through two cone NATs, after its relay has stopped."""

import time

from away_support import (
    Internet,
    Relay,
    Site,
    add_relays,
    find_read_violation,
    get_route,
    require_condition,
    share_file,
)
from household import wait_for_convergence
from network_support import IS_CONTROL, run_command

PORT_TRANSLATION_RULES = """flush chain ip nat postrouting
add rule ip nat postrouting oifname "wan" meta l4proto { tcp, udp } masquerade to :10000-19999
"""
ATTEMPT_COUNT = 3


def find_violation_without_relay(internet: Internet, *translating_sites: Site) -> str | None:
    """The NAT of each of `translating_sites` maps a local port to one public port of another number."""
    for site in translating_sites:
        run_command(*site.router.command_prefix, "nft", "-f", "-", input=PORT_TRANSLATION_RULES)
    relay = Relay(internet, 443)
    nas = internet.home.start_device("nas")
    add_relays([relay], nas)
    laptop = internet.hotel.start_device("laptop", nas)
    require_condition("the link is direct", lambda: get_route(nas, laptop) == "direct")
    if not IS_CONTROL:
        relay.kill_process()
    file = share_file(internet.fixture.root, laptop, 1000, nas)

    for _ in range(ATTEMPT_COUNT):
        time.sleep(2)
        if not (violation := find_read_violation(nas, file)):
            return None
    if not (route := get_route(nas, laptop)):
        return None  # A device without a route may be refused.
    wait_for_convergence(nas, laptop)
    return f"expected a read over the route {route!r}, which carries changes; got {ATTEMPT_COUNT} times: {violation}"
