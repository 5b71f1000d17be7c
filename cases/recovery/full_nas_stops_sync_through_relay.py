"""Two devices that meet at a relay sync although their only links lead to a member with a full disk (RTE1, P4).

Trigger: the state disk of the NAS fills up. The laptop is away, and its one relayed link leads to the NAS, because the
desktop started later. `--control` leaves the disk empty.

Cause: RelayedLinkPolicy dials no member to which a chain leads, but a member passes on only what it has stored.
"""

from away_support import Internet, Relay, add_relays, exhaust_preallocated_space, require_condition, share_file
from core_support import fill_disk
from household import wait_until
from network_support import IS_CONTROL, Device, Fixture, run_case

CONVERGENCE_TIMEOUT_S = 60


def list_linked_peers(device: Device) -> list[str]:
    return [peer["name"] for peer in device.get_status()["peers"] if peer["connected"]]


def find_violation(fixture: Fixture) -> str | None:
    disk = fixture.create_file_system("disk", size_bytes=128 << 20)
    internet = Internet(fixture)
    nas = internet.home.start_device("nas", home=disk.mount_point / "home")
    add_relays([Relay(internet, 443)], nas)
    laptop = internet.hotel.start_device("laptop", nas)
    laptop_path, _ = share_file(fixture.root, laptop, 1000, nas)
    laptop.call_api("POST", "sync/pause")
    desktop = internet.home.start_device("desktop", nas)
    desktop_path, _ = share_file(fixture.root, desktop, 1000, nas)
    desktop.call_api("POST", "sync/pause")
    laptop.call_api("POST", "sync/resume")
    require_condition("the laptop has synced", lambda: laptop.send_request("GET", "stat", path=desktop_path)[0] == 200)
    desktop.call_api("POST", "sync/resume")
    require_condition(
        "the NAS is the only neighbor of both",
        lambda: list_linked_peers(laptop) == list_linked_peers(desktop) == ["nas"],
    )

    if not IS_CONTROL:
        fill_disk(disk.mount_point)
        exhaust_preallocated_space(nas, desktop_path)
    laptop.edit_entry(laptop_path, set={"note": "written away"})
    desktop.edit_entry(desktop_path, set={"rating": 5})

    def read_values() -> tuple:
        return (
            desktop.stat_path(laptop_path)["attributes"].get("note"),
            laptop.stat_path(desktop_path)["attributes"].get("rating"),
        )

    if not wait_until(lambda: all(read_values()), CONVERGENCE_TIMEOUT_S):
        return f"expected both edits on both devices within {CONVERGENCE_TIMEOUT_S} s; got {read_values()}"
    return None


run_case(find_violation)
