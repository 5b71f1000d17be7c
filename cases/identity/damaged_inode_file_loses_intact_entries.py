"""The next host of a drive follows a rename although another entry of `.hometree/inodes`, and its end, are damaged.

Cause: a host adopted no entry of a file that failed its hash.
--control does not damage the file.
Found by: the independent test of the fixes for file identity.
"""

import os

from core_support import flip_bit
from drive_support import PortableDrive
from network_support import IS_CONTROL, run_case

HEADER_BYTES = 16


def find_violation(fixture):
    drive = PortableDrive(fixture.create_file_system("disk").mount_point)
    home = fixture.start_device("home")
    cabin = fixture.start_device("cabin", home)
    drive.add_to_hosts(home, cabin)
    (drive.path / "draft").write_text("the tagged file")
    drive.scan_on(home)
    if not IS_CONTROL:
        inode_path = drive.path / ".hometree/inodes"
        flip_bit(inode_path, HEADER_BYTES)
        os.truncate(inode_path, inode_path.stat().st_size - 1)
    return drive.find_rename_violation("draft", home, cabin)


run_case(find_violation)
