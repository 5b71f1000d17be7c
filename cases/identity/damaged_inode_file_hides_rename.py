"""An unrelated file gets a renamed file's tag (A3), if the drive's next host finds `.hometree/inodes` damaged.

Cause: that file had the only copy of the inode, because the tag was set while the drive was away.
--control does not damage the file.
Found by: the independent test of the last fixes.
"""

from core_support import flip_bit
from drive_support import PortableDrive
from network_support import IS_CONTROL, run_case

ENTRY_BYTES = 24
TERMINATOR_BYTES = 8


def find_violation(fixture):
    drive = PortableDrive(fixture.create_file_system("disk").mount_point)
    home = fixture.start_device("home")
    cabin = fixture.start_device("cabin", home)
    drive.add_to_hosts(home, cabin)
    (drive.path / "draft").write_text("the tagged file")
    drive.scan_on(home)
    if not IS_CONTROL:
        inode_path = drive.path / ".hometree/inodes"
        flip_bit(inode_path, inode_path.stat().st_size - TERMINATOR_BYTES - ENTRY_BYTES)
    return drive.find_rename_violation("draft", home, cabin)


run_case(find_violation)
