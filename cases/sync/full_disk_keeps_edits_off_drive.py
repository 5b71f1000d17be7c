"""A device whose state disk is full writes its saved edits to a portable drive.

Cause: the bundle was written only after the device had recorded itself as the drive's host.
--control leaves the disk empty.
Found by: the independent test of the operator's tools.
"""

import contextlib
import os

from disk_support import mount_file_system
from drive_support import PortableDrive
from household import wait_until
from network_support import IS_CONTROL, enter_private_mount_namespace, run_case

DISK_BYTES = 32 << 20


def find_violation(fixture):
    enter_private_mount_namespace()
    disk = fixture.enter_context(
        mount_file_system(fixture.root / "disk", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs")
    )
    home = fixture.start_device("home")
    cabin = fixture.start_device("cabin", home, home=disk / "home")
    drive = PortableDrive(fixture.root)
    drive.add_to_hosts(cabin, home)
    cabin.call_api("PUT", "folders", {"rule": ""}, path="/Saved")
    edit = {"id": cabin.stat_path("/Devices/travel/first")["id"]}

    def is_store_full():
        with contextlib.suppress(OSError), open(disk / "filler", "ab") as filler:
            filler.write(bytes(DISK_BYTES))
        edit["set"] = {"note": os.urandom(8000).hex()}
        return cabin.send_request("POST", "edits", {"edits": [edit]})[0] == 507

    if not IS_CONTROL and not wait_until(is_store_full):
        raise RuntimeError("the store accepts edits on a full disk")
    drive.scan_on(cabin, home)
    if "Saved" not in home.list_names("/"):
        return "the drive did not carry the folder that was saved before the disk was full"


run_case(find_violation)
