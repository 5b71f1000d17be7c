"""A restore writes every file that has an intact copy, and a namesake gets a number (BAK3).

Trigger: a rule folder lists "IMG_1.jpg" from two cameras, and a file whose own name is "IMG_1 (2).jpg", as uploads and
file managers make them. The restore fails for some of these files with "already exists", and exits with 3.

Cause (inferred): BackupRestore.restorePage serialises only equal paths, so two threads choose the same free name in
writeFile, and the later OutputFile.publishFile is refused.
"""

from backups_support import VAULT, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    suffix = "copy" if IS_CONTROL else "(2)"
    patterns = ["ana/IMG_{}.jpg", "ben/IMG_{}.jpg", f"uploads/IMG_{{}} {suffix}.jpg"]
    paths = [pattern.format(index) for index in range(2) for pattern in patterns]
    files = {path: path * (500_000 if path.startswith("uploads") else 1) for path in paths}
    laptop, nas, _ = start_laptop_and_nas(fixture, files)
    laptop.run_cli("folder", "create", "/Photos", "--rule", "kind:photo")
    laptop.run_cli("backup", "add", "/Photos", "--to", VAULT)
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, "/Photos")
    if any(restore.files.get(path[len("uploads/"):]) != files[path] for path in paths if path.startswith("uploads")):
        return "expected each numbered file under its own name"
    if (restore.status, sorted(restore.files.values())) != (0, sorted(files.values())):
        return (
            f"expected {len(files)} files and status 0, got {len(restore.files)} and status {restore.status}: "
            f"{restore.errors[:120]}"
        )


run_case(find_violation)
