"""The path of a restore need not exist any more, and a restore that lacks files names them with exit status 3 (BAK3).

Trigger: a backed-up directory is deleted with its content, which takes a few seconds. `backup restore` without a time
writes only the files that went last, names no other, and exits with 0. That is neither the present state nor the one
before the deletion, which a fast deletion gives.

Cause (inferred): OpenBackup.updatePlan records deletions only while the source exists, so the remaining spans stay open
for good, and RestoreQuery.readPage returns them as the present.
"""
# Expected failure: expected all 240 files or a status other than 0

import shutil
import time

from backups_support import SOURCE, VAULT, restore_path, start_laptop_and_nas, wait_for_backups
from household import wait_for_convergence
from network_support import IS_CONTROL, run_case

FILES = {f"{year}/{month}.txt": f"{year}-{month}" for year in range(2000, 2020) for month in range(12)}


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, {f"photos/{path}": text for path, text in FILES.items()})
    laptop.run_cli("backup", "add", f"{SOURCE}/photos", "--to", VAULT)
    wait_for_backups(laptop, nas)
    if IS_CONTROL:
        (docs / "photos").rename(fixture.root / "trash")
    else:
        for directory in sorted((docs / "photos").iterdir()):
            time.sleep(0.2)
            shutil.rmtree(directory)
        (docs / "photos").rmdir()
    laptop.rescan_volumes()
    wait_for_convergence(laptop, nas)

    restore = restore_path(fixture, laptop, f"{SOURCE}/photos")
    if restore.status == 0 and restore.files != FILES:
        return f"expected all {len(FILES)} files or a status other than 0, got {len(restore.files)} files and status 0"


run_case(find_violation)
