"""A file keeps its tag if it is renamed on a copy of a portable drive that only the other host has scanned.

Cause: the second host preferred its inodes of the old disk to those in `.hometree/inodes`.
--control does not copy the drive.
Found by: the independent test of portable drives.
"""

from drive_support import PortableDrive
from network_support import IS_CONTROL, run_case, run_command


def find_violation(fixture):
    drive = PortableDrive(fixture.create_file_system("disk").mount_point)
    home = fixture.start_device("home")
    cabin = fixture.start_device("cabin", home)
    drive.add_to_hosts(home, cabin)
    if not IS_CONTROL:
        run_command("cp", "--archive", drive.path.rename(drive.path.with_name("original")), drive.path)
    drive.scan_on(home)
    return drive.find_rename_violation("first", home, cabin)


run_case(find_violation)
