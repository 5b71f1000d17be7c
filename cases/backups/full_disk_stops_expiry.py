"""A version expires after the retention, and new copies that wait for a full disk are then made (BAK4, BAK1).

Trigger: the managed volume's disk has no free block, and one source file changes. Long after the retention, 16 MB of
versions still fill the disk, and the changed file has no copy. `backup accept` and a shorter `--keep-days` fail too.

Cause (inferred): OpenBackup.advanceBackup plans before it expires, and the plan's write to the catalog throws on every
retry. CopyStore.saveHistories would delete the expired copies before it writes.
"""
# Expected failure: expected the version to expire after 60 days and budget.txt to be copied

from backups_support import (
    DAY_S, SOURCE, VAULT, fill_disk, list_backups, require, restart_with_clock, start_laptop_and_nas, wait_for_backups,
)
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case


def find_violation(fixture):
    disk = fixture.create_file_system("disk", size_bytes=64 << 20)
    files = {"video.txt": "v" * (16 << 20), "budget.txt": "January"}
    laptop, nas, docs = start_laptop_and_nas(fixture, files, disk.mount_point / "vault")
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    (docs / "video.txt").unlink()
    wait_for_backups(laptop, nas)
    require(wait_until(lambda: list_backups(nas)[0]["version_count"] == 1), "the deleted file is no version")

    fill_disk(disk.mount_point / "filler", free_bytes=1 << 20 if IS_CONTROL else 0)
    (docs / "budget.txt").write_text("January and February")
    laptop.rescan_volumes()
    wait_for_convergence(laptop, nas)
    require(wait_until(lambda: list_backups(laptop)[0]["problem"]), "the full disk is not reported")

    restart_with_clock(60 * DAY_S, laptop, nas)
    wait_for_convergence(laptop, nas)
    if not wait_until(lambda: list_backups(nas)[0]["state"] == "current", 45):
        backup = list_backups(nas)[0]
        return (
            f"expected the version to expire after 60 days and budget.txt to be copied, got {backup['version_bytes']} "
            f"bytes of versions and {backup['missing_count']} file without a copy"
        )


run_case(find_violation)
