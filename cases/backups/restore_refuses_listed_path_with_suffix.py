"""`backup restore` takes a path of the tree, and gives the files at or below it (BAK3).

Trigger: two directories differ only in case, so the tree lists both with a suffix. A restore of a listed path says that
the backup has nothing there. A restore of "Photos", which the tree resolves to one of them, mixes the files of both.

Cause (inferred): RestoreQuery.removePrefix compares the folded tree path with names on disk, and never resolves it.
"""
# Expected failure: expected a.txt alone from each path

from backups_support import SOURCE, VAULT, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    other_name = "scans" if IS_CONTROL else "photos"
    laptop, nas, _ = start_laptop_and_nas(fixture, {"Photos/a.txt": "upper", f"{other_name}/b.txt": "lower"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)

    listed_name = next(name for name in laptop.list_names(SOURCE) if name.startswith("Photos"))
    restores = {name: restore_path(fixture, laptop, f"{SOURCE}/{name}") for name in (listed_name, "Photos")}
    if any((restore.status, restore.files) != (0, {"a.txt": "upper"}) for restore in restores.values()):
        return f"expected a.txt alone from each path, got {restores}"


run_case(find_violation)
