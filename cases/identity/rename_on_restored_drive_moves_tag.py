"""An unrelated file gets the tag of a restored file that had its name, if only the other host saw the restore.

Cause: a restore into the same root changes inodes but no revisions, so the second host kept its outdated inodes.
--control does not restore the file.
Found by: the independent test of portable drives.
"""

from drive_support import PortableDrive
from network_support import IS_CONTROL, run_case, run_command


def find_violation(fixture):
    drive = PortableDrive(fixture.create_file_system("disk").mount_point)
    (drive.path / "Inbox").mkdir()
    (drive.path / "Inbox/scan").write_text("scan")
    home = fixture.start_device("home")
    cabin = fixture.start_device("cabin", home)
    drive.add_to_hosts(home, cabin)
    if not IS_CONTROL:
        backup = (drive.path / "Inbox").rename(drive.path.with_name("backup"))
        run_command("cp", "--archive", backup, drive.path / "Inbox")
    drive.scan_on(home)
    return drive.find_rename_violation("Inbox/scan", home, cabin)


run_case(find_violation)
