"""After the documented response to a theft, a laptop that comes online refuses the stolen device (SEC3).

docs/guides/away.md: "After a device is stolen, retire it, add a new URL, and revoke the old one once every device has
synced."

Trigger: the owner does the first two steps on the NAS while the laptop is away and off. The laptop then starts, with
the NAS and the relay running. `--control` only retires the device.

Cause (inferred from the code): RouteSettings.addRelay overwrites the old URL, so the NAS leaves the old token at once.
The laptop and the stolen device still meet under it, and no member can tell the laptop of the retirement. The laptop
never syncs, so the owner keeps waiting to revoke the token.
"""
# Expected failure: expected the retired device to be refused 60 s after the laptop came online

import time

from away_support import Internet, Relay, Site, add_relays
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, Device, Fixture, run_case

PATH = "/Devices/laptop/docs/diary.txt"
CONVERGENCE_TIMEOUT_S = 60


def list_retired_names(device: Device) -> list[str]:
    devices = device.call_api("GET", "devices", allow_stale="true")["devices"]
    return [entry["name"] for entry in devices if entry["retired"]]


def find_violation(fixture: Fixture) -> str | None:
    internet = Internet(fixture)
    thief_site = Site(internet, "thief", "10.30.0", "203.0.113.30", is_symmetric=True)
    relay = Relay(internet, 443)
    nas = internet.home.start_device("nas")
    add_relays([relay], nas)
    laptop, stolen = internet.hotel.start_device("laptop", nas), thief_site.start_device("stolen", nas)
    laptop.add_volume(fixture.root / "docs")
    wait_for_convergence(nas, laptop, stolen)
    laptop.kill_process()

    nas.run_cli("device", "retire", "stolen")
    if not IS_CONTROL:
        nas.run_cli("relay", "add", relay.run_cli("relay", "invite", "--address", relay.address).stdout.strip())
    laptop.start_process()
    wait_until(lambda: list_retired_names(laptop), CONVERGENCE_TIMEOUT_S)
    (fixture.root / "docs" / "diary.txt").write_text("written after the theft")
    laptop.rescan_volumes()
    time.sleep(3)

    status, content = stolen.send_request("GET", "content", path=PATH)
    if status == 200:
        return (
            f"expected the retired device to be refused {CONVERGENCE_TIMEOUT_S} s after the laptop came online;"
            f" got status 200 with {content!r}"
        )
    if not wait_until(lambda: nas.list_names("/Devices/laptop/docs"), 15):
        return "expected the laptop's new file in the NAS's listing; got none"
    return None


run_case(find_violation)
