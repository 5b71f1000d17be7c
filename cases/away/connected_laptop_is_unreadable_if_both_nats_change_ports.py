"""A file opens over any direct link, whichever side dialed (RTE1).

Trigger: as in connected_laptop_is_unreadable_without_relay.py, but both NATs change ports. `--control` leaves the relay
running.

Cause: a stream needs a new port with a known public address on at least one side, and only a relay can observe one.
"""
# Expected failure: expected a read over the route 'direct', which carries changes

from away_support import Internet
from network_support import Fixture, run_case
from punch_support import find_violation_without_relay


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture, is_symmetric=False)
    return find_violation_without_relay(internet, internet.home, internet.hotel)


run_case(find_violation)
