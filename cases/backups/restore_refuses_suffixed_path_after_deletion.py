"""`backup restore --before` takes the path that the tree listed for a file that is now deleted (BAK3).

Trigger: two names differ only in case, so the tree lists both with a suffix. One is deleted. A restore of its listed
path says that the backup has nothing there. `--control` deletes nothing.

Cause (confirmed by reading): CatalogPath.resolve removes a suffix only if the present tree still has the entry.
"""
# Expected failure: expected Notes.txt from its listed path

from backups_support import SOURCE, VAULT, mark_time, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"Notes.txt": "upper", "notes.txt": "lower"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    listed_name = next(name for name in laptop.list_names(SOURCE) if name.startswith("Notes"))
    instant = mark_time()
    if not IS_CONTROL:
        (docs / "Notes.txt").unlink()
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, f"{SOURCE}/{listed_name}", "--before", instant)
    if (restore.status, restore.files) != (0, {"Notes.txt": "upper"}):
        return f"expected Notes.txt from its listed path, got {restore}"


run_case(find_violation)
