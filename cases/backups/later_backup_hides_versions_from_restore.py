"""A restore gives the content of that time while a backup holds it (BAK3, BAK4).

Trigger: a volume is backed up, and a file in it is overwritten. Later one of its directories gets a backup of its own,
for a longer retention. A restore of that directory before the overwrite writes nothing, and says that the backup began
after that time. `--to` cannot select the older backup, which is on the same volume and has the version.

Cause (inferred): RestorePlan prefers the nearest backup whatever the time, and BackupService.listRestoredFiles tries no
other after an incomplete answer.
"""
# Expected failure: expected status 0 and the version of return.txt

from backups_support import SOURCE, VAULT, mark_time, restore_path, start_laptop_and_nas, wait_for_backups
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"taxes/return.txt": "the return", "other.txt": "other"})
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    before_overwrite = mark_time()
    (docs / "taxes/return.txt").write_text("overwritten")
    wait_for_backups(laptop, nas)
    if not IS_CONTROL:
        laptop.run_cli("backup", "add", f"{SOURCE}/taxes", "--to", VAULT, "--keep-days", "3650")
    wait_for_backups(laptop, nas)

    restore = restore_path(fixture, laptop, f"{SOURCE}/taxes", "--before", before_overwrite)
    if (restore.status, restore.files) != (0, {"return.txt": "the return"}):
        return f"expected status 0 and the version of return.txt, got {restore}"


run_case(find_violation)
