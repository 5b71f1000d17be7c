"""Behind two cone NATs, a relayed link becomes direct, and files then open without the relay (docs/routes.md).

`--control` leaves the relay running.
"""

from away_support import Internet, Relay, add_relays, find_read_violation, get_route, share_file
from household import wait_until
from network_support import IS_CONTROL, Fixture, run_case


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture, is_symmetric=False)
    relay = Relay(internet, 443)
    nas = internet.home.start_device("nas")
    add_relays([relay], nas)
    laptop = internet.hotel.start_device("laptop", nas)
    if not wait_until(lambda: get_route(laptop, nas) == get_route(nas, laptop) == "direct"):
        return f"the route stays {get_route(laptop, nas)}"
    if not IS_CONTROL:
        relay.kill_process()
    for reader, owner in ((laptop, nas), (nas, laptop)):
        if violation := find_read_violation(reader, share_file(fixture.root, owner, 3 << 20, reader)):
            return violation
    return None


run_case(find_violation)
