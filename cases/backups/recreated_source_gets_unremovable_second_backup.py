"""`backup add` changes the retention of a path's backup, and `backup remove` stops it (docs/backups.md, BAK5).

Trigger: a backed-up directory is deleted and created again, as by a restore, and its backup continues. `backup add` of
that path then adds a second backup on the same volume, which stores every file again, and the first keeps its old
retention. Neither can be removed any more: `backup remove` asks for `--to`, also when that is given.

Cause (inferred): BackupService.addBackup looks for an existing backup by the source's new ID only, while
Backup.findSource and BackupService.selectBackups also accept the path.
"""
# Expected failure: expected one backup with 365 days that can be removed

import shutil

from backups_support import SOURCE, VAULT, list_backups, start_laptop_and_nas, wait_for_backups, write_files
from network_support import IS_CONTROL, run_case

PROJECT = f"{SOURCE}/project"


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {"project/plan.txt": "a plan"})
    laptop.run_cli("backup", "add", PROJECT, "--to", VAULT)
    wait_for_backups(laptop, nas)
    if not IS_CONTROL:
        shutil.rmtree(docs / "project")
        laptop.rescan_volumes()
        laptop.rescan_volumes()
    write_files(docs, {"project/notes.txt": "notes"})
    wait_for_backups(laptop, nas)
    nas.run_cli("backup", "add", PROJECT, "--to", VAULT, "--keep-days", "365")

    retentions = [backup["keep_days"] for backup in list_backups(nas)]
    result = nas.run_cli("backup", "remove", PROJECT, "--to", VAULT, check=False)
    if result.returncode != 0 or retentions != [365]:
        return (
            f"expected one backup with 365 days that can be removed, got the retentions {retentions} and status "
            f"{result.returncode}: {result.stderr.strip()}"
        )


run_case(find_violation)
