"""Changes sync over a chain of members, as files do (RTE1, P4).

Trigger: the state disk of the NAS, which has the forwarded port, fills up. The laptop that is away and the desktop
both have space, and the laptop still reads the desktop's files through the NAS. `--control` leaves the disk empty.

Cause (inferred from the code): LinkManager.serveInbound refuses a link through a tunnel "because members forward
changes", but a member passes on only the changes that it has stored.
"""

from away_support import PEER_PORT, Internet, exhaust_preallocated_space, find_read_violation, share_file
from core_support import fill_disk
from household import wait_until
from network_support import IS_CONTROL, Fixture, run_case

CONVERGENCE_TIMEOUT_S = 60


def find_violation(fixture: Fixture) -> str | None:
    disk = fixture.create_file_system("disk", size_bytes=128 << 20)
    internet = Internet(fixture)
    internet.home.set_rules(forwarded_host="192.168.10.2")
    nas = internet.home.start_device("nas", home=disk.mount_point / "home")
    nas.run_cli("device", "address", "add", "nas", f"{internet.home.public_host}:{PEER_PORT}")
    desktop = internet.home.start_device("desktop", nas)
    laptop = internet.hotel.start_device("laptop", nas)
    desktop_file = share_file(fixture.root, desktop, 1000, nas, laptop)
    laptop_file = share_file(fixture.root, laptop, 1000, nas, desktop)

    if not IS_CONTROL:
        fill_disk(disk.mount_point)
        exhaust_preallocated_space(nas, desktop_file[0])
    laptop.edit_entry(laptop_file[0], set={"note": "written away"})
    desktop.edit_entry(desktop_file[0], set={"rating": 5})

    def read_values() -> tuple:
        return (
            desktop.stat_path(laptop_file[0])["attributes"].get("note"),
            laptop.stat_path(desktop_file[0])["attributes"].get("rating"),
        )

    has_converged = wait_until(lambda: all(read_values()), CONVERGENCE_TIMEOUT_S)
    if violation := find_read_violation(laptop, desktop_file):
        return violation
    if not has_converged:
        return (
            "expected laptop and desktop, which are reachable through the NAS, to exchange their edits within"
            f" {CONVERGENCE_TIMEOUT_S} s while its disk is full; got (note, rating) = {read_values()}"
        )
    return None


run_case(find_violation)
