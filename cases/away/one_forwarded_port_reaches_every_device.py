"""With one port forwarded to the NAS, laptops that are away join, sync and read with the desktop (docs/guides/away.md).

One laptop leaves before anybody knows the public address, and is given it. Another joins from the hotel, with an
invitation of the desktop. `--control` uses cone NATs instead of symmetric ones.
"""

from away_support import PEER_PORT, Internet, find_read_violation, get_route, require_condition, share_file
from network_support import IS_CONTROL, Fixture, run_case


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture, is_symmetric=not IS_CONTROL)
    nas = internet.home.start_device("nas")
    desktop, laptop = (internet.home.start_device(name, nas) for name in ("desktop", "laptop"))
    internet.hotel.attach_host(laptop.namespace)
    internet.home.set_rules(forwarded_host="192.168.10.2")
    require_condition("the laptop is cut off", lambda: not laptop.list_connected_peers())
    public_address = f"{internet.home.public_host}:{PEER_PORT}"
    laptop.run_cli("device", "address", "add", "nas", public_address)
    for reader, owner in ((laptop, desktop), (desktop, laptop), (nas, laptop)):
        if violation := find_read_violation(reader, share_file(fixture.root, owner, 3 << 20, reader)):
            return violation
    if "reachable through nas" not in laptop.run_cli("status").stdout:
        return f"status does not show the route, which is {get_route(laptop, desktop)}"

    laptop.kill_process()
    nas.run_cli("device", "address", "add", "nas", public_address)
    require_condition("the desktop knows the address", lambda: public_address in str(desktop.get_status()["peers"]))
    newcomer = internet.hotel.start_device("newcomer", desktop)
    return find_read_violation(newcomer, share_file(fixture.root, desktop, 3 << 20, newcomer))


run_case(find_violation)
