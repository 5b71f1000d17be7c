"""A reinstalled device records its volume again within 60 s while every member is running and reachable (P4, VOL5).

Trigger: the laptop is away, scans a file without a network, and is wiped. It joins again through the relay, adds the
same directory, and its former self is retired. `--control` brings the laptop home before it joins again.

Cause: the volume waits until each member has had nothing more to send on a link, and a device that is away has one.
"""

from away_support import Internet, Relay, add_relays
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, Fixture, run_case

CONVERGENCE_TIMEOUT_S = 60


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    nas = internet.home.start_device("nas")
    desktop = internet.home.start_device("desktop", nas)
    add_relays([Relay(internet, 443)], nas, desktop)
    laptop = internet.hotel.start_device("laptop", nas)
    documents = fixture.root / "docs"
    documents.mkdir()
    (documents / "old.txt").write_text("old")
    laptop.add_volume(documents)
    wait_for_convergence(nas, desktop, laptop)
    laptop.call_api("POST", "sync/pause")
    (documents / "offline.txt").write_text("written without a network")
    laptop.rescan_volumes()
    laptop.process.terminate()
    laptop.process.wait()

    successor = (internet.home if IS_CONTROL else internet.hotel).start_device("successor", nas)
    nas.run_cli("device", "retire", "laptop")
    wait_for_convergence(nas, desktop, successor)
    successor.run_cli("volume", "add", str(documents), "--name", "docs", "--no-wait")

    def is_recorded() -> bool:
        return nas.send_request("GET", "stat", path="/Devices/successor/docs/offline.txt")[0] == 200

    if not wait_until(is_recorded, CONVERGENCE_TIMEOUT_S):
        volumes = [(volume["state"], volume["errors"]) for volume in successor.get_status()["volumes"]]
        return f"expected offline.txt on the NAS within {CONVERGENCE_TIMEOUT_S} s; got the volumes {volumes}"
    return None


run_case(find_violation)
