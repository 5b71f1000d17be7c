"""A restore gives the content that the path had at that time (BAK3).

Trigger: a backed-up directory is renamed, and a new directory with its old name gets a backup too, as at the turn of a
year. A restore of the new directory writes the renamed one's files instead, and exits with 0. `--to` cannot select the
other backup. The backups' IDs decide which one is taken, so the case repeats this for eight directories.

Cause (inferred): RestorePlan matches a backup by its current path and by the path at which it was added, and does not
prefer the first. BackupService.selectBackups does the same.
"""
# Expected failure: expected this-year.txt from

from backups_support import SOURCE, VAULT, restore_path, start_laptop_and_nas, wait_for_backups, write_files
from network_support import IS_CONTROL, run_case

NAMES = [f"project-{index}" for index in range(8)]


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {f"{name}/last-year.txt": name for name in NAMES})
    for name in NAMES:
        laptop.call_api("PUT", "backups", path=f"{SOURCE}/{name}", to=VAULT)
    wait_for_backups(laptop, nas)
    for name in NAMES:
        (docs / name).rename(docs / f"archived-{name}")
    wait_for_backups(laptop, nas)
    new_names = [f"new-{name}" if IS_CONTROL else name for name in NAMES]
    write_files(docs, {f"{name}/this-year.txt": f"new {name}" for name in new_names})
    laptop.rescan_volumes()
    for name in new_names:
        laptop.call_api("PUT", "backups", path=f"{SOURCE}/{name}", to=VAULT)
    wait_for_backups(laptop, nas)

    for name in new_names:
        restore = restore_path(fixture, laptop, f"{SOURCE}/{name}")
        if (restore.status, restore.files) != (0, {"this-year.txt": f"new {name}"}):
            return f"expected this-year.txt from {SOURCE}/{name}, got {restore}"


run_case(find_violation)
