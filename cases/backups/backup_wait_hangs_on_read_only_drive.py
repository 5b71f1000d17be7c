"""`backup wait` exits with status 3 if nothing can be copied for 10 s (BAK1).

Trigger: a backup's portable drive becomes read-only, as after a disk error, and a new file needs a copy.

Cause: the backup was closed while the drive's scanner waited, and reported no problem.
"""

from backups_support import SOURCE, add_vault, require, restore_path, run_backup_wait, wait_for_backups, write_files
from household import wait_until
from network_support import IS_CONTROL, run_case, run_command


def find_violation(fixture):
    drive = fixture.create_file_system("drive", size_bytes=32 << 20)
    laptop = fixture.start_device("laptop")
    write_files(fixture.root / "docs", {"letter.txt": "a letter"})
    laptop.add_volume(fixture.root / "docs")
    add_vault(laptop, drive.mount_point / "travel", "--portable")
    laptop.run_cli("backup", "add", SOURCE, "--to", "/Devices/travel")
    wait_for_backups(laptop)
    if not IS_CONTROL:
        laptop.kill_process()  # A file that is open for writing would refuse the remount.
        run_command("mount", "-o", "remount,ro", drive.mount_point)
        laptop.start_process()
        require(wait_until(lambda: "read-only" in laptop.run_cli("volume", "list").stdout), "the drive is writable")
    write_files(fixture.root / "docs", {"new.txt": "a new file"})
    laptop.rescan_volumes()

    status = run_backup_wait(laptop, timeout_s=120)
    if status != (0 if IS_CONTROL else 3):
        return f"expected backup wait to exit with {0 if IS_CONTROL else 3}, got {status}"
    restore = restore_path(fixture, laptop, SOURCE)
    if restore.files.get("letter.txt") != "a letter":
        return f"expected letter.txt from the drive, got {restore}"


run_case(find_violation)
