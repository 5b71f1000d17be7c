"""The copy of a moved file stays and is restored while the disk has no room for a duplicate (BAK4, BAK3).

Trigger: a video of a backed-up rule folder moves to a drive, which is unplugged. The backup's disk is almost full, and
the retention passes. The version of a file that was only deleted must expire.
"""

import shutil

from backups_support import (
    DAY_S, VAULT, fill_disk, list_backups, require, restart_with_clock, restore_path, start_laptop_and_nas,
    wait_for_backups,
)
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case

KEPT_FILES = {"wedding.mp4": "the wedding " * 500_000, "beach.mp4": "the beach"}


def find_violation(fixture):
    disk = fixture.create_file_system("disk", size_bytes=64 << 20)
    laptop, nas, docs = start_laptop_and_nas(fixture, KEPT_FILES | {"blurred.mp4": "-"}, disk.mount_point / "vault")
    external = fixture.root / "external"
    laptop.add_volume(external)
    laptop.run_cli("folder", "create", "/Videos", "--rule", "kind:video")
    laptop.run_cli("backup", "add", "/Videos", "--to", VAULT)
    wait_for_backups(laptop, nas)
    fill_disk(disk.mount_point / "filler", free_bytes=6 << 20)

    laptop.run_cli("sync", "pause")
    (docs / "blurred.mp4").unlink()
    if not IS_CONTROL:
        shutil.copy2(docs / "wedding.mp4", external)
        (docs / "wedding.mp4").unlink()
    laptop.rescan_volumes()
    external.rename(fixture.root / "drawer")
    laptop.send_request("POST", "volumes/rescan")
    laptop.run_cli("sync", "resume")
    wait_for_convergence(laptop, nas)
    version_count = 1 if IS_CONTROL else 2
    require(wait_until(lambda: list_backups(nas)[0]["version_count"] == version_count), "the changes were not recorded")

    restart_with_clock(35 * DAY_S, laptop, nas)
    if not wait_until(lambda: list_backups(nas)[0]["version_count"] < version_count):
        return "expected the version of blurred.mp4 to expire"
    restore = restore_path(fixture, nas, "/Videos")
    if restore.files != KEPT_FILES:
        return f"expected {sorted(KEPT_FILES)} to be restored, got {sorted(restore.files)}: {restore.errors}"


run_case(find_violation)
