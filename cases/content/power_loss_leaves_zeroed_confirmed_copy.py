"""A confirmed copy has the same bytes after a power loss.

A photo is copied to the NAS by a program that sets the length before it writes, as SMB clients do. The NAS hashes
it, and loses power before that disk's next journal commit. `--control` syncs the copy first; `--xfs` replaces ext4.
"""

import os
import sys

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case, simulate_power_loss

ORIGINAL_PATH = "/Devices/laptop/photos/wedding.jpg"


def find_violation(fixture):
    disk = fixture.create_file_system("disk", "xfs" if "--xfs" in sys.argv else "ext4")
    system_disk = fixture.create_file_system("system")
    laptop = fixture.start_device("laptop")
    nas = fixture.start_device("nas", laptop, home=system_disk.mount_point / "state")
    content = os.urandom(2_000_000)
    (fixture.root / "photos").mkdir()
    (fixture.root / "photos/wedding.jpg").write_bytes(content)
    laptop.add_volume(fixture.root / "photos")
    nas.add_volume(disk.mount_point / "backup")
    wait_for_convergence(laptop, nas)

    def has_second_copy():
        return bool(laptop.call_api("GET", "search", rule="copies:2")["entries"])

    with open(disk.mount_point / "backup/wedding.jpg", "wb", buffering=0) as copy:
        copy.truncate(len(content))
        copy.write(content)
        if IS_CONTROL:
            os.fsync(copy.fileno())
    if not wait_until(has_second_copy, 25):
        raise RuntimeError("the copies were not compared within 25 s")
    simulate_power_loss([disk, system_disk], [nas])
    nas.start_process()
    wait_for_convergence(laptop, nas)
    nas.rescan_volumes()
    wait_until(lambda: not nas.get_status()["comparing"])
    wait_for_convergence(laptop, nas)

    violations = []
    if (disk.mount_point / "backup/wedding.jpg").read_bytes() != content and not wait_until(
        lambda: not has_second_copy(), 10
    ):
        violations.append("the damaged copy still counts for copies:2")
    for owner_state in ("connected", "stopped"):
        status, body = nas.send_request("GET", "content", path=ORIGINAL_PATH)
        if status == 200 and body != content:
            violations.append(
                f"with the laptop {owner_state}, {ORIGINAL_PATH} returned "
                f"200 with {body.count(0)} zero bytes of {len(body)}"
            )
        laptop.kill_process()
    return "; ".join(violations)


run_case(find_violation)
