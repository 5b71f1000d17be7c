"""A restore gives a folder as it was at that time, by the clock of the device that changed it, or names what it lacks
with exit status 3 (BAK3).

Trigger: an album is backed up. While the laptop is away, it links a photo. After its return the photo is copied, but a
restore of a time between the link and the return omits it and exits with 0.

Cause (inferred): Planner.compareRow dates a file's entry into a folder by the host's clock at the plan, not by the
revision of the link.
"""
# Expected failure: expected ['first.jpg', 'second.jpg'], or status 3

from backups_support import SOURCE, VAULT, mark_time, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case

FILES = {"first.jpg": "the first photo", "second.jpg": "a second photo"}


def find_violation(fixture):
    laptop, nas, _ = start_laptop_and_nas(fixture, FILES)
    laptop.run_cli("folder", "create", "/Holiday")
    laptop.run_cli("folder", "link", "/Holiday", f"{SOURCE}/first.jpg")
    laptop.run_cli("backup", "add", "/Holiday", "--to", VAULT)
    wait_for_backups(laptop, nas)

    if not IS_CONTROL:
        laptop.run_cli("sync", "pause")
    laptop.run_cli("folder", "link", "/Holiday", f"{SOURCE}/second.jpg")
    if IS_CONTROL:
        wait_for_backups(laptop, nas)
    after_link = mark_time()
    laptop.run_cli("sync", "resume")
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, "/Holiday", "--before", after_link)
    if restore.files != FILES and (restore.status != 3 or "first.jpg" not in restore.files):
        return f"expected {sorted(FILES)}, or status 3, got {restore}"


run_case(find_violation)
