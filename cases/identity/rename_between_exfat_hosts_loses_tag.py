"""A tagged file on an exFAT drive keeps its tag if it is renamed before it is hashed and another host scans it next.

Cause: exFAT has no persistent inodes, and the file has no digest yet, so only its size and mtime identify it.
--control has the first host hash the file before the rename.
Found by: the independent test of the operator's tools.
"""

import os

from drive_support import PortableDrive, mount_exfat_image
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    drive = PortableDrive(mount_exfat_image(fixture))
    home = fixture.start_device("home")
    cabin = fixture.start_device("cabin", home)
    drive.add_to_hosts(home, cabin)
    (drive.path / "draft").write_text("the tagged file")
    os.utime(drive.path / "draft", (1_600_000_000, 1_600_000_000))
    drive.scan_on(home)
    home.edit_entry("/Devices/travel/draft", add_tags=["kept"])
    if IS_CONTROL:
        drive.compare_on(home)
    (drive.path / "draft").rename(drive.path / "report")
    drive.compare_on(cabin, home, cabin)

    tags = cabin.stat_path("/Devices/travel/report")["tags"]
    missing_names = [entry["name"] for entry in cabin.call_api("GET", "missing")["entries"]]
    if (tags, missing_names) == ([], ["draft"]):
        return "the renamed file lacks its tag, which is listed as missing"
    if (tags, missing_names) != (["kept"], []):
        return f"the renamed file has the tags {tags}, and the missing entries are {missing_names}"


run_case(find_violation)
