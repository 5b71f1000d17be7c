"""A retired device's files can be restored from their backup (BAK1, BAK3).

Trigger: a rule folder is backed up. Its photos are on the laptop, and also on a desktop that is switched off. The
laptop is stolen and retired, so the folder lists the desktop's copies instead. A restore of the folder then says of
most photos that the backup has no intact copy, although it holds their bytes, and restored them before.

Cause (inferred): Planner.closeUnlistedSpans ends the spans of the laptop's files, and CopyPublisher.publishCopies
withdraws them, before Fetcher has copied the newly listed files from them. RestoredFile.describeSpan looks only at the
copies of one file ID.
"""
# Expected failure: expected all 200 photos

import time

from backups_support import VAULT, require, restore_path, start_laptop_and_nas, wait_for_backups, write_files
from household import wait_until
from network_support import IS_CONTROL, run_case

PHOTOS = {f"IMG_{index:04}.jpg": f"photo {index:04} " * (100 + index) for index in range(200)}


def find_violation(fixture):
    laptop, nas, _ = start_laptop_and_nas(fixture, PHOTOS)
    desktop = fixture.start_device("desktop", laptop)
    laptop.run_cli("folder", "create", "/Photos", "--rule", "kind:photo")
    if not IS_CONTROL:
        write_files(fixture.root / "pictures", PHOTOS)
        desktop.add_volume(fixture.root / "pictures")
        wait_for_backups(laptop, nas, desktop)
        require(wait_until(lambda: len(nas.list_names("/Photos")) == len(PHOTOS)), "the copies were not compared")
    laptop.run_cli("backup", "add", "/Photos", "--to", VAULT)
    wait_for_backups(laptop, nas, desktop)
    desktop.kill_process()
    laptop.kill_process()
    require(restore_path(fixture, nas, "/Photos").files == PHOTOS, "the photos are not restored before the retirement")

    nas.run_cli("device", "retire", "laptop")
    time.sleep(20)
    restore = restore_path(fixture, nas, "/Photos")
    if restore.files != PHOTOS:
        return (
            f"expected all {len(PHOTOS)} photos, got {len(restore.files)} and status {restore.status}: "
            f"{restore.errors[:65]}"
        )


run_case(find_violation)
