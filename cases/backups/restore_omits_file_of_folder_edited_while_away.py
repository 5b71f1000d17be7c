"""A restore exits with 0 only if no file of that time is absent (BAK3).

Trigger: while the laptop is away from the host, it links a file into a subfolder of a backed-up folder, and later
deletes that subfolder. A restore of a time between the two lacks the file, does not name it, and exits with 0.
A new file that matched a rule until one edit of that rule is lost in the same way.

Cause: SourceComparison evaluates only the present folders and rules, and checkFolder records a gap only between two
unseen edits of one folder, not between the last plan and a single one.
"""

from backups_support import SOURCE, VAULT, mark_time, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, _ = start_laptop_and_nas(fixture, {"first.jpg": "first", "second.jpg": "the second"})
    laptop.run_cli("folder", "create", "/Albums")
    laptop.run_cli("folder", "create", "/Albums/Trip")
    laptop.run_cli("folder", "link", "/Albums/Trip", f"{SOURCE}/first.jpg")
    laptop.run_cli("backup", "add", "/Albums", "--to", VAULT)
    wait_for_backups(laptop, nas)

    if not IS_CONTROL:
        laptop.run_cli("sync", "pause")
    laptop.run_cli("folder", "link", "/Albums/Trip", f"{SOURCE}/second.jpg")
    if IS_CONTROL:
        wait_for_backups(laptop, nas)
    before_deletion = mark_time()
    laptop.run_cli("folder", "delete", "/Albums/Trip")
    laptop.run_cli("sync", "resume")
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, "/Albums", "--before", before_deletion)
    if "Trip/second.jpg" not in restore.files and restore.status != 3:
        return f"expected second.jpg to be restored, or status 3, got {restore}"


run_case(find_violation)
