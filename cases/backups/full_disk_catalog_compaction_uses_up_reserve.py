"""`backup verify` reads every copy and reports on them (BAK2), also while new copies wait for a full disk (BAK4).

Trigger: the disk has only the 4 MB left that a backup reserves, and the catalog is larger, as that of many thousand
files is; long paths stand in for those here. `backup verify` fails, and leaves its partial second catalog in the
reserve, so each repetition fails too. The scrub of every 30 days ends with the same step.

Cause (inferred): Scrubber.finishSweepStep calls Catalog.compactSegments, which writes the whole catalog again before it
deletes a segment, and removes nothing after a failure.
"""
# Expected failure: expected backup verify to succeed

import os

from backups_support import SOURCE, VAULT, fill_disk, start_laptop_and_nas, wait_for_backups
from disk_support import mount_file_system
from network_support import IS_CONTROL, enter_private_mount_namespace, run_case

DIRECTORY = "/".join(["d" * 60] * 5)


def find_violation(fixture):
    enter_private_mount_namespace()
    disk = fixture.enter_context(mount_file_system(fixture.root / "disk", "-t", "tmpfs", "-o", "size=96m", "tmpfs"))
    files = {f"{DIRECTORY}/{index}.txt": str(index) for index in range(6000)}
    laptop, nas, _ = start_laptop_and_nas(fixture, files, disk / "vault")
    laptop.run_cli("backup", "add", SOURCE, "--to", VAULT)
    wait_for_backups(laptop, nas)
    fill_disk(disk / "filler", free_bytes=(20 if IS_CONTROL else 4) << 20)

    results = [nas.run_cli("backup", "verify", check=False) for _ in range(2)]
    if any(result.returncode for result in results):
        status = os.statvfs(disk)
        return (
            f"expected backup verify to succeed, got the statuses {[result.returncode for result in results]} and "
            f"{status.f_bavail * status.f_frsize} of {4 << 20} bytes left: {results[-1].stderr.strip()}"
        )


run_case(find_violation)
