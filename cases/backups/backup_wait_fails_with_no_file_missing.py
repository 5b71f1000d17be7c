"""BAK1: `backup wait` ends once every file has a current copy, and exits with 3 only if one cannot be made.

Trigger: a backed-up volume is removed, as after a theft or in the last steps of docs/guides/nas.md. From then on, every
plain `backup wait` on any device waits 10 s and exits with 3: "some files have no current copy: remove the cause above,
and they are copied by themselves". Its own table shows 0 missing files in each backup.

Cause (confirmed by reading): a backup whose source has left the tree has the state "incomplete", and
BackupCommand.waitForBackups takes that state for missing copies. --control keeps the volume.
"""
# Expected failure: expected no claim of missing copies

from household import wait_for_convergence
from network_support import IS_CONTROL, run_case
from user_support import SOURCE, add_backup, join_lines, start_laptop_and_nas, write_photos


def find_violation(fixture):
    laptop, nas = start_laptop_and_nas(fixture)
    write_photos(fixture.root / "scans", 2)
    laptop.add_volume(fixture.root / "scans")
    add_backup(laptop, SOURCE)
    add_backup(laptop, "/Devices/laptop/scans")
    if not IS_CONTROL:
        laptop.run_cli("volume", "remove", "pictures", "--yes")
    wait_for_convergence(laptop, nas)
    result = laptop.run_cli("backup", "wait", check=False)
    missing_counts = [backup["missing_count"] for backup in laptop.call_api("GET", "backups")["backups"]]
    if any(missing_counts) or (result.returncode != 0 and "no current copy" in result.stderr):
        return (
            f"backup wait with the missing counts {missing_counts}: expected no claim of missing copies,"
            f" got status {result.returncode} and {join_lines(result.stderr)!r}"
        )


run_case(find_violation)
