"""A drive's next host has the IDs of the last scan, although the drive was pulled before its bundle was written.

Promise: a change to a drive's files is saved on the drive before any device shows it (docs/bundles.md).
Cause: only the bundle carried the records, and it is written seconds or minutes after a commit.
--control leaves the current bundle on the drive.
"""

import shutil

from drive_support import PortableDrive
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    drive = PortableDrive(fixture.root)
    home = fixture.start_device("home")
    cabin = fixture.start_device("cabin", home)
    drive.add_to_hosts(home, cabin)
    drive.compare_on(home)
    with drive.attach_to(home) as mount_point:
        home.rescan_volumes()
        earlier_bundles = shutil.copytree(mount_point / ".hometree/bundles", fixture.root / "bundles")
        (mount_point / "draft").write_text("a new file")
        home.rescan_volumes()
    expected_id = home.stat_path("/Devices/travel/draft")["id"]
    if not IS_CONTROL:
        shutil.copytree(earlier_bundles, drive.path / ".hometree/bundles", dirs_exist_ok=True)
    (drive.path / "draft").rename(drive.path / "report")
    drive.scan_on(cabin)

    names = cabin.list_names("/Devices/travel")
    if names != ["first", "report"]:
        return f"the next host lists {names}"
    if cabin.stat_path("/Devices/travel/report")["id"] != expected_id:
        return "the renamed file has a new ID"


run_case(find_violation)
