"""A restore names each file that is older than that time or absent, and exits with status 3 (BAK3), also while new
copies wait for a full disk (BAK4).

Trigger: the managed volume's disk has no free block, and the source then changes. A restore writes the old content,
omits the new file, names neither and exits with 0.

Cause (inferred): BackupHost.updateCatalog ignores the STORAGE_FAILURE of the plan, and RestoreQuery.readPage reports
the outdated open spans as exact. With a few free blocks the plan is saved, and both files are named.
"""
# Expected failure: expected the earlier budget.txt with status 3

from backups_support import (
    SOURCE, VAULT, fill_disk, list_backups, require, restore_path, start_laptop_and_nas, wait_for_backups, write_files,
)
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    disk = fixture.create_file_system("disk", size_bytes=64 << 20)
    laptop, nas, docs = start_laptop_and_nas(fixture, {"budget.txt": "January"}, disk.mount_point / "vault")
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)

    fill_disk(disk.mount_point / "filler", free_bytes=1 << 20 if IS_CONTROL else 0)
    write_files(docs, {"budget.txt": "January and February", "new.txt": "new"})
    laptop.rescan_volumes()
    wait_for_convergence(laptop, nas)
    require(wait_until(lambda: list_backups(laptop)[0]["problem"]), "the full disk is not reported")

    restore = restore_path(fixture, laptop, SOURCE)
    if (restore.status, restore.files) != (3, {"budget.txt": "January"}):
        return f"expected the earlier budget.txt with status 3, got {restore}"


run_case(find_violation)
