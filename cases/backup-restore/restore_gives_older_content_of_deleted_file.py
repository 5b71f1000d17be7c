"""If the content of that time was never copied, a restore writes the previous version, names the file and exits with
status 3 (BAK3).

Trigger: while the laptop is away from the host, it edits a backed-up file and later deletes it. A restore of a time
between the two changes writes the content from before the edit, names nothing, and exits with 0.

Cause (inferred): Planner.closeSpan takes a compact tombstone, which has no history, as proof that the copied version
lasted until the deletion.
"""
# Expected failure: expected the content of that time, or the earlier one with status 3

from backups_support import SOURCE, VAULT, mark_time, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"other.txt": "other", "budget.txt": "January"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)

    laptop.run_cli("sync", "pause")
    (docs / "budget.txt").write_text("January and February")
    laptop.rescan_volumes()
    between_changes = mark_time()
    if IS_CONTROL:
        (docs / "budget.txt").write_text("overwritten instead of deleted")
    else:
        (docs / "budget.txt").unlink()
    laptop.rescan_volumes()
    laptop.run_cli("sync", "resume")
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, SOURCE, "--before", between_changes)
    if (restore.status, restore.files.get("budget.txt")) not in [(3, "January"), (0, "January and February")]:
        return f"expected the content of that time, or the earlier one with status 3, got {restore}"


run_case(find_violation)
