"""A restore names each file whose content of that time was never copied, and exits with status 3 (BAK3).

Trigger: the laptop is away from the host. It creates a file, and later edits it again. A restore of a time between the
two changes lacks the file, does not name it, and exits with 0, although the tree's history has both revisions.

Cause (inferred): Planner.compareRow opens a file's first span at the time of its latest content, and adds no span of
an unknown version for the earlier revisions, as Planner.closeSpan does for a known file.
"""
# Expected failure: expected thesis.txt to be restored, or named with status 3

from backups_support import SOURCE, VAULT, mark_time, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"old.txt": "old"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)

    if not IS_CONTROL:
        laptop.run_cli("sync", "pause")
    (docs / "thesis.txt").write_text("the first draft")
    laptop.rescan_volumes()
    if IS_CONTROL:
        wait_for_backups(laptop, nas)
    between_changes = mark_time()
    (docs / "thesis.txt").write_text("overwritten")
    laptop.rescan_volumes()
    laptop.run_cli("sync", "resume")
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, SOURCE, "--before", between_changes)
    is_exact = restore.status == 0 and restore.files.get("thesis.txt") == "the first draft"
    is_reported = restore.status == 3 and "thesis.txt" in restore.errors
    if restore.files.get("old.txt") != "old" or not (is_exact or is_reported):
        return f"expected thesis.txt to be restored, or named with status 3, got {restore}"


run_case(find_violation)
