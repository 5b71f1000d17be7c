"""Through a relay on port 443, a laptop joins, syncs and reads in both directions, over one link (docs/guides/away.md).

Both sites are behind a symmetric NAT, and the hotel passes only TCP port 443. At home again, the laptop connects
directly. With `--control` the hotel passes every port.
"""

from away_support import Internet, Relay, add_relays, find_read_violation, get_route, require_condition, share_file
from household import wait_until
from network_support import IS_CONTROL, Fixture, run_case


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    if not IS_CONTROL:
        internet.hotel.set_rules(filter_rule='meta l4proto udp drop; iifname "lan" tcp dport != 443 drop')
    relay = Relay(internet, 443)
    nas = internet.home.start_device("nas")
    desktop, tablet = (internet.home.start_device(name, nas) for name in ("desktop", "tablet"))
    add_relays([relay], nas, desktop, tablet)
    laptop = internet.hotel.start_device("laptop", desktop)
    for device in (nas, desktop, tablet):
        for reader, owner in ((laptop, device), (device, laptop)):
            if violation := find_read_violation(reader, share_file(fixture.root, owner, 3 << 20, reader)):
                return violation
        if (route := get_route(laptop, device)) != f"through relay {relay.address}":
            return f"the route to {device.name} is {route}"
    if not wait_until(lambda: len(laptop.list_connected_peers()) == 1):
        return f"the laptop keeps links to {laptop.list_connected_peers()}; expected one"
    internet.home.attach_host(laptop.namespace)
    require_condition("the laptop is linked to all", lambda: len(laptop.list_connected_peers()) == 3)
    if not wait_until(lambda: all(get_route(laptop, device) == "direct" for device in (nas, desktop, tablet))):
        return f"at home the laptop's peers are {laptop.get_status()['peers']}"
    return find_read_violation(laptop, share_file(fixture.root, nas, 3 << 20, laptop))


run_case(find_violation)
