"""A restore gives the files and names of that time (BAK3).

Trigger: a backed-up folder has an album that links a directory, and the album is renamed. A restore of a time before
the rename writes the directory twice, also under the album's later name, and exits with 0.

Cause (inferred): Planner.compareRow dates the entry into a folder by the present only for the folder's own rows, and
only in an incremental plan. Files below a linked directory, and all after a start of the host, get their own old times.
"""
# Expected failure: expected only Trip/camera/beach.jpg

from backups_support import SOURCE, VAULT, mark_time, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, _ = start_laptop_and_nas(fixture, {"camera/beach.jpg": "a photo"})
    laptop.run_cli("folder", "create", "/Albums")
    laptop.run_cli("folder", "create", "/Albums/Trip")
    laptop.run_cli("folder", "link", "/Albums/Trip", f"{SOURCE}/camera")
    laptop.run_cli("backup", "add", "/Albums", "--to", VAULT)
    wait_for_backups(laptop, nas)
    before_rename = mark_time()
    if not IS_CONTROL:
        laptop.run_cli("folder", "move", "/Albums/Trip", "/Albums/Italy")
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, "/Albums", "--before", before_rename)
    if restore.files != {"Trip/camera/beach.jpg": "a photo"}:
        return f"expected only Trip/camera/beach.jpg, got {restore}"


run_case(find_violation)
