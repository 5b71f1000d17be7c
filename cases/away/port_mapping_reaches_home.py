"""`remote enable` maps a port through which a laptop joins and reads, and `disable` removes it (docs/guides/away.md).

The router gets no request before that, loses its mappings once, and later is itself behind a NAT. `--control` keeps
the mappings.
"""

import json

from away_support import PEER_PORT, Internet, find_read_violation, share_file
from gateway_support import EXTERNAL_PORT_OFFSET, Gateway
from household import wait_until
from network_support import IS_CONTROL, Fixture, run_case


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    gateway = Gateway(internet.home)
    nas = internet.home.start_device("nas")
    if "off" not in nas.run_cli("remote", "status").stdout or gateway.request_count:
        return f"the router got {gateway.request_count} requests before `remote enable`"
    address = json.loads(nas.run_cli("remote", "enable", "--json").stdout)["address"]
    if address != f"{internet.home.public_host}:{PEER_PORT + EXTERNAL_PORT_OFFSET}":
        return f"the public address is {address}"
    laptop = internet.hotel.start_device("laptop", nas)
    if not IS_CONTROL:
        gateway.mappings.clear()
    if not wait_until(lambda: len(gateway.mappings) == 2):
        return f"the router's mappings are {gateway.mappings}; expected TCP and UDP"
    for reader, owner in ((laptop, nas), (nas, laptop)):
        if violation := find_read_violation(reader, share_file(fixture.root, owner, 1 << 20, reader)):
            return violation
    gateway.reported_host = "100.64.0.7"
    if not wait_until(lambda: "behind another NAT" in str(nas.call_api("GET", "remote")["error"])):
        return f"behind carrier-grade NAT the state is {nas.call_api('GET', 'remote')}"
    nas.run_cli("remote", "disable")
    return f"the router keeps {gateway.mappings}" if gateway.mappings else None


run_case(find_violation)
