"""An unrelated file on an exFAT drive gets no tag of the file that had its name, if another host scans it next.

Cause: exFAT has no persistent inodes and the tagged file has no digest yet, so the reused name counted as a save.
--control uses ext4.
Found by: the independent test of the operator's tools.
"""

import os

from drive_support import PortableDrive, mount_exfat_image
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    drive = PortableDrive(fixture.create_file_system("disk").mount_point if IS_CONTROL else mount_exfat_image(fixture))
    home = fixture.start_device("home")
    cabin = fixture.start_device("cabin", home)
    drive.add_to_hosts(home, cabin)
    (drive.path / "draft").write_text("the tagged file")
    os.utime(drive.path / "draft", (1_600_000_000, 1_600_000_000))
    drive.scan_on(home)
    return drive.find_rename_violation("draft", home, cabin)


run_case(find_violation)
