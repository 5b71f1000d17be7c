"""A scan replaces a damaged `.hometree/inodes`, so the next host of the drive still follows a rename.

Cause: a host compared only the file's header with its own inodes.
--control does not damage the file.
Found by: the independent test of the last fixes.
"""

from core_support import flip_bit
from drive_support import PortableDrive
from network_support import IS_CONTROL, run_case

HEADER_BYTES = 16
ENTRY_BYTES = 24


def find_violation(fixture):
    drive = PortableDrive(fixture.create_file_system("disk").mount_point)
    home = fixture.start_device("home")
    cabin = fixture.start_device("cabin", home)
    drive.add_to_hosts(home, cabin)
    (drive.path / "draft").write_text("the tagged file")
    drive.scan_on(home)
    inode_path = drive.path / ".hometree/inodes"
    if not IS_CONTROL:
        for offset in range(HEADER_BYTES, HEADER_BYTES + ENTRY_BYTES, 4):
            flip_bit(inode_path, offset)
            damaged_content = inode_path.read_bytes()
            drive.scan_on(home)
            if inode_path.read_bytes() == damaged_content:
                return f"a scan left a flipped bit at offset {offset} of the inode file"
        inode_path.write_bytes(inode_path.read_bytes()[:HEADER_BYTES + 1])
    drive.scan_on(home)
    return drive.find_rename_violation("draft", home, cabin)


run_case(find_violation)
