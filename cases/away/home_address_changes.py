"""Devices meet again at their relay after the home's router gets another public address (docs/guides/away.md).

No device sees a local event, and the old connections are silently dead. `--control` keeps the address.
"""

from away_support import Internet, Relay, add_relays, find_read_violation, share_file
from network_support import IS_CONTROL, Fixture, run_case


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    nas = internet.home.start_device("nas")
    add_relays([Relay(internet, 443)], nas)
    laptop = internet.hotel.start_device("laptop", nas)
    if not IS_CONTROL:
        internet.home.set_public_host("203.0.113.11")
    return find_read_violation(nas, share_file(fixture.root, laptop, 1 << 20, nas))


run_case(find_violation)
