"""A file opens over a direct link, whichever side dialed (RTE1, P2).

Trigger: the household has two homes. Each router forwards the peer port to one device, and all devices listen on that
port number. The NAS reads a file of the laptop in the second home, which has dialed the NAS. At the laptop's public
address the desktop answers, and its private address is silent. `--control` forwards no port in the second home.

Cause (inferred from the code): StreamDialer.dialStream calls Peer.markRouteProven on each TCP connection, before TLS
shows that another device has answered. ConnectionRace then starts neither the dial-back nor another route, and
discards them when the private address times out. Each further attempt repeats that.
"""
# Expected failure: expected the file of the laptop, whose route is 'direct'

from away_support import PEER_PORT, Internet, find_read_violation, get_route, require_condition, share_file
from network_support import IS_CONTROL, Fixture, run_case
from route_support import measure_request

READ_TIMEOUT_S = 70


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    # As on the internet, packets to a private address get no answer.
    internet.home.set_rules(forwarded_host="192.168.10.2", filter_rule='oifname "wan" ip daddr 10.0.0.0/8 drop')
    if not IS_CONTROL:
        internet.hotel.set_rules(forwarded_host="10.20.0.2")
    nas = internet.home.start_device("nas")
    nas.run_cli("device", "address", "add", "nas", f"{internet.home.public_host}:{PEER_PORT}")
    desktop, laptop = (internet.hotel.start_device(name, nas) for name in ("desktop", "laptop"))
    file = share_file(fixture.root, laptop, 1000, nas, desktop)
    require_condition("the laptop has a link to the NAS", lambda: "nas" in laptop.list_connected_peers())

    outcome, duration_s = measure_request(nas, "GET", "content", timeout_s=READ_TIMEOUT_S, path=file[0])
    if outcome != 200:
        return (
            f"expected the file of the laptop, whose route is {get_route(nas, laptop)!r};"
            f" got after {duration_s} s: {outcome}"
        )
    return find_read_violation(nas, file)


run_case(find_violation)
