"""Two devices that share only an exFAT drive with two equal files reach the same tree digest.

Cause: without a ctime, the files are unverified at each visit. The host withdraws their fingerprints and records them
again, and the digest covered the IDs of those revisions.
--control gives the files different sizes, so that they are not compared.
Found by: the independent test of the operator's tools.
"""

import os

from drive_support import PortableDrive, mount_exfat_image
from household import wait_until
from network_support import IS_CONTROL, run_case

TRIP_COUNT = 3


def find_violation(fixture):
    drive = PortableDrive(mount_exfat_image(fixture))
    for name, size in ("original", 6000), ("copy", 7000 if IS_CONTROL else 6000):
        (drive.path / name).write_bytes(b"x" * size)
        os.utime(drive.path / name, (1_600_000_000, 1_600_000_000))
    home = fixture.start_device("home")
    cabin = fixture.start_device("cabin", home)
    drive.add_to_hosts(home, cabin)

    copy_count = 1 if IS_CONTROL else 2
    for device in (home, cabin) * TRIP_COUNT:
        with drive.attach_to(device):
            device.rescan_volumes()
            if not wait_until(
                lambda: not device.get_status()["comparing"]
                and device.stat_path("/Devices/travel/copy")["copy_count"] == copy_count
            ):
                raise RuntimeError(f"{device.name} did not compare the files")
            device.rescan_volumes()
        if home.get_status()["tree_digest"] == cabin.get_status()["tree_digest"]:
            return None
    return "the digests differ after each visit"


run_case(find_violation)
