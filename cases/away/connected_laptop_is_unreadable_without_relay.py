"""A file opens over any direct link, whichever side dialed (RTE1).

Trigger: two cone NATs have let the relayed link become direct, and the relay then stops. The hotel's NAT maps each
local port to one public port of another number, as a carrier-grade NAT does. `status` says `connected` and changes
sync, but no read works. `--control` leaves the relay running.

Cause (inferred from the code): on a punched link, StreamDialer.connectDirectly punches each stream anew, and
HolePuncher.bindSocket needs a relay to observe the port unless the NAT preserves it. No stream can use the link.
"""
# Expected failure: expected a read over the route 'direct', which carries changes

import time

from away_support import Internet, Relay, add_relays, find_read_violation, get_route, require_condition, share_file
from household import wait_for_convergence
from network_support import IS_CONTROL, Fixture, run_case, run_command

PORT_TRANSLATION_RULES = """flush chain ip nat postrouting
add rule ip nat postrouting oifname "wan" meta l4proto { tcp, udp } masquerade to :10000-19999
"""
ATTEMPT_COUNT = 3


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture, is_symmetric=False)
    run_command(*internet.hotel.router.command_prefix, "nft", "-f", "-", input=PORT_TRANSLATION_RULES)
    relay = Relay(internet, 443)
    nas = internet.home.start_device("nas")
    add_relays([relay], nas)
    laptop = internet.hotel.start_device("laptop", nas)
    require_condition("the link is direct", lambda: get_route(nas, laptop) == "direct")
    if not IS_CONTROL:
        relay.kill_process()
    file = share_file(fixture.root, laptop, 1000, nas)

    for _ in range(ATTEMPT_COUNT):
        time.sleep(2)
        if not (violation := find_read_violation(nas, file)):
            return None
    if not (route := get_route(nas, laptop)):
        return None  # A device without a route may be refused.
    wait_for_convergence(nas, laptop)
    return f"expected a read over the route {route!r}, which carries changes; got {ATTEMPT_COUNT} times: {violation}"


run_case(find_violation)
