"""BAK4 and docs/backups.md: a copy becomes a version "when its file is overwritten, is deleted or leaves the folder".

Trigger: a backed-up disk fails, `backup restore` fills its replacement at the same path, and `volume accept` takes it.
Every file has the bytes that the backup holds. The host still keeps an equal version of each, and suspends expiry
because all files "were overwritten or deleted". Restoring the mtimes to the nanosecond changes nothing.

Cause (inferred): the restored files get new content versions, and the host does not compare their SHA-256 with that of
its copy. --control returns the original disk instead.
"""
# Expected failure: expected {'file_count': 12, 'version_count': 0, 'expiry_suspended': False}

import time

from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case
from user_support import SOURCE, add_backup, require_condition, start_laptop_and_nas


def find_violation(fixture):
    laptop, nas = start_laptop_and_nas(fixture, 12)
    add_backup(laptop, SOURCE)
    mount_point = fixture.root / "pictures"
    disk = mount_point.rename(fixture.root / "failed")
    require_condition(
        wait_until(lambda: "unavailable" in laptop.run_cli("volume", "list").stdout), "the volume is still available"
    )
    if IS_CONTROL:
        disk.rename(mount_point)
    else:
        laptop.run_cli("backup", "restore", SOURCE, mount_point)
    laptop.run_cli("volume", "accept", "pictures")
    laptop.rescan_volumes()
    wait_for_convergence(laptop, nas)
    laptop.run_cli("backup", "wait")
    time.sleep(3)
    backup = nas.call_api("GET", "backups")["backups"][0]
    actual = {field: backup[field] for field in ("file_count", "version_count", "expiry_suspended")}
    expected = {"file_count": 12, "version_count": 0, "expiry_suspended": False}
    if actual != expected:
        return f"backup of 12 files with unchanged bytes: expected {expected}, got {actual}"


run_case(find_violation)
