"""After the home gets another public address, the NAS sends an edit first, and then reads (docs/guides/away.md).

It dialed a new link with its dead registration, which ended during the read. `--control` keeps the address.
"""

from away_support import Internet, Relay, add_relays, find_read_violation, share_file
from network_support import IS_CONTROL, Fixture, run_case

CHANGE_COUNT = 3


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    nas = internet.home.start_device("nas")
    add_relays([Relay(internet, 443)], nas)
    laptop = internet.hotel.start_device("laptop", nas)
    for index in range(CHANGE_COUNT):
        if not IS_CONTROL:
            internet.home.set_public_host(f"203.0.113.{11 + index}")
        nas.call_api("PUT", "folders", {"rule": ""}, path=f"/album{index}")
        if violation := find_read_violation(nas, share_file(fixture.root, laptop, 1 << 20, nas)):
            return violation
    return None


run_case(find_violation)
