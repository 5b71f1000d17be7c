"""A renamed file keeps its tag on a host of a portable drive that last saw its inode as a temporary file.

Cause: the baseline of the deleted temporary file kept the saved file from adopting its inode in `.hometree/inodes`.
--control does not let that host scan the temporary file.
Found by: the independent test of portable drives.
"""

from drive_support import PortableDrive
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    drive = PortableDrive(fixture.create_file_system("disk").mount_point)
    home = fixture.start_device("home")
    cabin = fixture.start_device("cabin", home)
    drive.add_to_hosts(home, cabin)
    (drive.path / "first.new").write_text("the next version")
    drive.scan_on(home if IS_CONTROL else cabin)
    (drive.path / "first.new").rename(drive.path / "first")
    drive.scan_on(home)
    return drive.find_rename_violation("first", home, cabin)


run_case(find_violation)
