"""While a later version of a file has no intact copy, its last good one stays and is restored (BAK4, BAK3).

Trigger: a rule folder is backed up. While the laptop is away, it moves a photo to an external disk, which is then
unplugged. The folder still lists the photo, with its tag. A restore says that the backup has no intact copy, and after
the retention the backup deletes its only one.

Cause (inferred): the move gives the file a new ID. FileHistory.findBestCopy and expireSpans know one ID only, so the
old copy is the version of a deleted file.
"""
# Expected failure: expected wedding.jpg to be restored

import shutil
import time

from backups_support import (
    DAY_S, SOURCE, VAULT, require, restart_with_clock, restore_path, start_laptop_and_nas, wait_for_backups,
)
from household import wait_for_convergence, wait_until
from network_support import IS_CONTROL, run_case

PHOTOS = {"wedding.jpg": "the wedding " * 1000, "beach.jpg": "the beach"}


def find_violation(fixture):
    laptop, nas, docs = start_laptop_and_nas(fixture, PHOTOS)
    external = fixture.root / "external"
    laptop.add_volume(external)
    laptop.run_cli("tag", "add", f"{SOURCE}/wedding.jpg", "family")
    laptop.run_cli("folder", "create", "/Photos", "--rule", "kind:photo")
    laptop.run_cli("backup", "add", "/Photos", "--to", VAULT)
    wait_for_backups(laptop, nas)

    laptop.run_cli("sync", "pause")
    if not IS_CONTROL:
        shutil.copy2(docs / "wedding.jpg", external)
        (docs / "wedding.jpg").unlink()
    laptop.rescan_volumes()
    require(wait_until(lambda: laptop.stat_path("/Photos/wedding.jpg")["tags"]), "the move was not recognised")
    external.rename(fixture.root / "drawer")
    laptop.send_request("POST", "volumes/rescan")
    laptop.run_cli("sync", "resume")
    wait_for_convergence(laptop, nas)
    time.sleep(3)

    restart_with_clock(35 * DAY_S, laptop, nas)
    wait_for_convergence(laptop, nas)
    time.sleep(10)
    restore = restore_path(fixture, nas, "/Photos")
    if restore.files != PHOTOS:
        stored_names = sorted(path.name for path in (fixture.root / "vault").rglob("*.jpg"))
        return f"expected wedding.jpg to be restored, got {restore}; the volume holds {stored_names}"


run_case(find_violation)
